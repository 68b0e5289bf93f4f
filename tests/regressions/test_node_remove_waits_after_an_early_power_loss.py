"""`node remove` of a lost host ends, if the power failed directly after a clone had stopped."""

import pytest

from harness import wait_until
from harness.membership import start_storage_node
from harness.tools import get_binary_path
from tests.regressions.availability_support import CheckError, check_condition, poll_until
from tests.regressions.nodes_support import SERVERS_ONLY
from tests.test_branches import spawn_clone_gateway


# Not strict: on a stalled machine, the segment can be closed before the power loss.
@pytest.mark.xfail(strict=False, raises=CheckError, reason="the open segment's end is unknown")
def test_remove_needs_no_further_step(start_cluster):
    cluster = start_cluster(**SERVERS_ONLY)
    cluster.execute("CREATE TABLE events (id BIGINT)")
    cluster.run_cli("clone", cluster.seal(), "staging")
    _, gateway = spawn_clone_gateway(cluster, "staging")
    cluster.run_cli("--database", "staging", "sql", "INSERT INTO events VALUES (1)")
    cluster.run_cli("--database", "staging", "seal")
    gateway.terminate()
    gateway.wait(60)

    lost_name, *other_names = cluster.get_process_names("storage")
    for name in [lost_name, *other_names]:
        cluster.kill_process(name)
    for name in other_names:
        cluster.restart_process(name)
    start_storage_node(cluster, "storage-3")
    wait_until(lambda: "storage-3" in cluster.run_cli("status").stdout, "storage-3 has joined")
    config_path = cluster.description["config"]
    command = [get_binary_path(), "--config", config_path, "node", "remove", lost_name]
    removal = cluster.spawn_process("removal", command)
    wait_until(
        lambda: removal.poll() == 0 or "empty directory" in cluster.read_log("removal"),
        "the command ends or asks for a step",
    )
    check_condition(poll_until(lambda: removal.poll() == 0, 10), cluster.read_log("removal"))
