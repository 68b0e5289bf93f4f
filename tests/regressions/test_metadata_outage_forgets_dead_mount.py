"""`status` lists a dead mount after all metadata nodes have restarted at once."""

import pytest

from harness import wait_until
from tests.regressions.availability_support import (
    CheckError,
    check_condition,
    create_arguments,
    list_problem_codes,
    poll_until,
)
from tests.regressions.nodes_support import wait_until_ready


@pytest.mark.xfail(strict=True, raises=CheckError, reason="the mounts' reports are only in memory")
def test_mount_down_survives_the_restart(start_cluster):
    cluster = start_cluster(*create_arguments(mounts=1))
    wait_until(lambda: cluster.get_status()["mounts"], "the mount reports")
    cluster.kill_process("mount-0")
    wait_until(lambda: "mount_down" in list_problem_codes(cluster), "the mount is down")
    for function in [cluster.kill_process, cluster.restart_process]:
        for name in cluster.get_process_names("metadata"):
            function(name)
    for name in cluster.get_process_names("metadata"):
        wait_until_ready(cluster, name)
    is_listed = poll_until(lambda: "mount_down" in list_problem_codes(cluster), 10)
    check_condition(is_listed, list_problem_codes(cluster))
