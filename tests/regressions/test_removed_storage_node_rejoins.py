"""A storage node that was removed or replaced stays out of the cluster when it is restarted."""

from harness import wait_until
from harness.membership import reserve_address
from harness.storage import wait_for_replication
from tests.regressions.moved_nodes_support import (
    list_storage_addresses,
    restart_until_registered_or_exited,
)
from tests.regressions.nodes_support import SERVERS_ONLY, create_events


def test_removed_node_returns_only_with_an_empty_directory(start_cluster):
    cluster = start_cluster(storage_nodes=4, **SERVERS_ONLY)
    create_events(cluster, 500_000)
    cluster.run_cli("node", "remove", "storage-0")
    cluster.wait_for_process_state("storage-0", "exited")

    restart_until_registered_or_exited(cluster, "storage-0")
    assert "storage-0" not in list_storage_addresses(cluster)
    assert "start it with an empty --data-dir" in cluster.read_log("storage-0")

    cluster.wipe_process("storage-0")
    cluster.restart_process("storage-0")
    cluster.run_cli("node", "add", "storage-0")
    cluster.run_cli("verify")


def test_replaced_node_does_not_evict_its_successor(start_cluster):
    cluster = start_cluster(**SERVERS_ONLY)
    create_events(cluster, 500_000)
    wait_for_replication(cluster)
    cluster.kill_process("storage-0")
    address = reserve_address()
    command = list(cluster.get_process("storage-0")["command"])
    for flag, value in [
        ("--listen", address),
        ("--metrics-listen", reserve_address()),
        ("--data-dir", cluster.directory / "successor"),
    ]:
        command[command.index(flag) + 1] = value
    cluster.spawn_process("successor", command)
    wait_until(lambda: list_storage_addresses(cluster)["storage-0"] == address, "it registers")

    restart_until_registered_or_exited(cluster, "storage-0")
    assert list_storage_addresses(cluster)["storage-0"] == address
    assert "has replaced this one as storage node storage-0" in cluster.read_log("storage-0")
