"""`node remove` of a dead node ends, also if a clone's gateway stopped before a rolling restart."""

from harness.membership import start_node, start_storage_node
from harness.storage import (
    restart_storage_node,
    wait_for_replication,
)
from tests.regressions.availability_support import (
    check_condition,
    create_arguments,
    is_command_successful,
)


def test_dead_node_is_removed(start_cluster):
    cluster = start_cluster(*create_arguments(), rereplication_delay="3s")
    cluster.execute("CREATE TABLE events (id INTEGER)")
    cluster.run_cli("clone", cluster.seal(), "staging")
    start_node(cluster, "gateway", "staging-0", "--database=staging", "--engine-threads=2")
    cluster.run_cli("--database=staging", "sql", "INSERT INTO events VALUES (1)")
    cluster.run_cli("--database=staging", "seal")
    cluster.terminate_process("staging-0")
    for name in cluster.get_process_names("storage"):
        cluster.terminate_process(name)
        restart_storage_node(cluster, name)
        wait_for_replication(cluster)
    start_storage_node(cluster, "storage-3")
    cluster.run_cli("node", "add", "storage-3")
    wait_for_replication(cluster)
    cluster.kill_process("storage-0")
    is_removed = is_command_successful(cluster, "node", "remove", "storage-0", timeout_seconds=25)
    check_condition(is_removed, "`node remove` failed, or did not end within 25 s")
