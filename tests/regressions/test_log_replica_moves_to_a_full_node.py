"""`node remove` moves an idle clone's log to a node that has space."""

from harness import wait_until
from harness.membership import start_node, start_storage_node
from harness.storage import fill_disk, move_to_small_disk
from harness.tools import get_binary_path
from tests.regressions.availability_support import list_problem_codes
from tests.regressions.nodes_support import SERVERS_ONLY


def test_log_replica_skips_a_full_node(start_cluster):
    cluster = start_cluster(**SERVERS_ONLY)
    cluster.execute("CREATE TABLE events (id BIGINT)")
    cluster.seal()
    cluster.run_cli("clone", "latest", "staging")
    start_node(cluster, "gateway", "staging-0", "--database", "staging")
    cluster.run_cli("--database", "staging", "seal")
    cluster.run_cli("--database", "staging", "sql", "INSERT INTO events FROM range(10)")
    cluster.kill_process("staging-0")
    for name in ["storage-3", "storage-4"]:
        start_storage_node(cluster, name)
        cluster.run_cli("node", "add", name)
    fill_disk(move_to_small_disk(cluster, "storage-3"))
    wait_until(lambda: "disk_full" in list_problem_codes(cluster), "storage-3 is full")
    cluster.kill_process("storage-0")

    def is_log_under_replicated():
        problems = cluster.get_status()["problems"]
        codes = [problem["code"] for problem in problems if problem["subject"] == "staging"]
        return "log_under_replicated" in codes

    wait_until(is_log_under_replicated, "the clone's log lacks a replica")
    # The command itself also waits for the pages that the full node is assigned.
    config_path = cluster.description["config"]
    command = [get_binary_path(), "--config", config_path, "node", "remove", "storage-0"]
    cluster.spawn_process("removal", command)
    wait_until(lambda: not is_log_under_replicated(), "the clone's log has three replicas", 60)
