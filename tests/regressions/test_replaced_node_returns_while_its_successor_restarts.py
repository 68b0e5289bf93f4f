"""A replaced storage node stays out of the cluster, also while its successor is not running."""

from harness import wait_until
from harness.membership import reserve_address
from harness.storage import wait_for_replication
from tests.regressions.nodes_support import SERVERS_ONLY, wait_until_ready
from tests.regressions.test_removed_storage_node_rejoins import (
    list_storage_addresses,
    restart_until_registered_or_exited,
)


def replace_node(cluster, name):
    """Starts a successor with an empty directory at another address, and returns its process."""
    address, command = reserve_address(), list(cluster.get_process(name)["command"])
    for flag, value in [
        ("--listen", address),
        ("--metrics-listen", reserve_address()),
        ("--data-dir", cluster.directory / f"successor-{name}"),
    ]:
        command[command.index(flag) + 1] = value
    cluster.kill_process(name)
    successor = cluster.spawn_process(f"successor-{name}", command)
    wait_until(lambda: list_storage_addresses(cluster)[name] == address, "the successor registers")
    wait_for_replication(cluster)
    # The unit of the replaced node restarts it, and it is refused.
    restart_until_registered_or_exited(cluster, name)
    return successor


def test_rows_survive_a_restart_of_the_successors(start_cluster):
    cluster = start_cluster(**SERVERS_ONLY)
    cluster.execute("CREATE TABLE events (id INTEGER)")
    cluster.seal()
    wait_for_replication(cluster)
    names, gateway_names = (cluster.get_process_names(role) for role in ["storage", "gateway"])
    successors = [replace_node(cluster, name) for name in names]
    cluster.execute(*(f"INSERT INTO events VALUES ({index})" for index in range(100)))

    for name in gateway_names:
        cluster.kill_process(name)
    for successor in successors:
        successor.kill()
        successor.wait()
    for name in names:
        restart_until_registered_or_exited(cluster, name)
    for name, successor in zip(names, successors, strict=True):
        cluster.spawn_process(f"successor-{name}", successor.args)
    for name in gateway_names:
        cluster.restart_process(name)
    for name in gateway_names:
        wait_until_ready(cluster, name)
    assert cluster.execute("SELECT count(*) FROM events") == [(100,)]
