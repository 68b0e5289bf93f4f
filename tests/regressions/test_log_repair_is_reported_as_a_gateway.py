"""The restart of a storage node causes no problem for a clone whose gateway is stopped."""

from harness import wait_until
from harness.membership import start_node
from harness.storage import restart_storage_node
from tests.regressions.availability_support import (
    check_condition,
    create_arguments,
    poll_until,
)

OBSERVATION_SECONDS = 15


def list_clone_problems(cluster):
    problems = cluster.get_status()["problems"]
    return [problem["message"] for problem in problems if "staging" in problem["message"]]


def test_idle_clone_has_no_problem_after_a_restart(start_cluster):
    cluster = start_cluster(*create_arguments())
    cluster.execute("CREATE TABLE events (id INTEGER)")
    cluster.run_cli("clone", cluster.seal(), "staging")
    start_node(cluster, "gateway", "staging-0", "--database=staging", "--engine-threads=2")
    cluster.run_cli("--database=staging", "sql", "INSERT INTO events VALUES (1)")
    cluster.terminate_process("staging-0")
    wait_until(lambda: not list_clone_problems(cluster), "the gateway is no longer listed")
    restart_storage_node(cluster, "storage-0")
    has_problem = poll_until(
        lambda: any("log repair" in message for message in list_clone_problems(cluster)),
        OBSERVATION_SECONDS,
    )
    check_condition(not has_problem, list_clone_problems(cluster))
