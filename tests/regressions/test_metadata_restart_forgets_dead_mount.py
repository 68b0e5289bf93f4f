"""`status` lists a dead mount after a rolling restart of the metadata nodes."""

from harness import wait_until
from tests.regressions.availability_support import (
    check_condition,
    create_arguments,
    list_problem_codes,
    poll_until,
)
from tests.regressions.nodes_support import wait_until_ready


def test_mount_down_survives_a_rolling_restart(start_cluster):
    cluster = start_cluster(*create_arguments(mounts=1))
    wait_until(lambda: cluster.get_status()["mounts"], "the mount reports")
    cluster.kill_process("mount-0")
    wait_until(lambda: "mount_down" in list_problem_codes(cluster), "the mount is down")
    for name in cluster.get_process_names("metadata"):
        cluster.terminate_process(name)
        cluster.restart_process(name)
        wait_until_ready(cluster, name)
    is_listed = poll_until(lambda: "mount_down" in list_problem_codes(cluster), 10)
    check_condition(is_listed, list_problem_codes(cluster))
