"""Two of three metadata nodes are a quorum, also after one restarts with its intact disk."""

import pytest

from tests.regressions.availability_support import (
    CheckError,
    check_condition,
    create_arguments,
    is_command_successful,
    poll_until,
)


@pytest.mark.xfail(strict=True, raises=CheckError, reason="a restarted node waits for both peers")
def test_seal_succeeds_with_two_nodes(start_cluster):
    cluster = start_cluster(*create_arguments())
    cluster.execute("CREATE TABLE events (id INTEGER)")
    cluster.kill_process("metadata-0")
    cluster.seal()
    cluster.terminate_process("metadata-1")
    cluster.restart_process("metadata-1")
    has_sealed = poll_until(lambda: is_command_successful(cluster, "seal", timeout_seconds=10), 19)
    check_condition(has_sealed, "no seal within 20 s")
