"""A storage node that was moved by a copy of its directory does not return with the original."""

import shutil

import pytest

from harness import wait_until
from harness.membership import reserve_address
from harness.storage import wait_for_replication
from tests.regressions.nodes_support import SERVERS_ONLY, wait_until_ready
from tests.regressions.outcome_support import WrongOutcomeError, check_one_of
from tests.regressions.test_removed_storage_node_rejoins import (
    list_storage_addresses,
    restart_until_registered_or_exited,
)


def move_node(cluster, name):
    """Starts the stopped node's copied directory at another address, and returns its process."""
    process, directory = cluster.get_process(name), cluster.directory / f"successor-{name}"
    address, command = reserve_address(), list(process["command"])
    for flag, value in [
        ("--listen", address),
        ("--metrics-listen", reserve_address()),
        ("--data-dir", directory),
    ]:
        command[command.index(flag) + 1] = value
    cluster.kill_process(name)
    shutil.copytree(process["data_dir"], directory)
    successor = cluster.spawn_process(f"successor-{name}", command)
    wait_until(lambda: list_storage_addresses(cluster)[name] == address, "the successor registers")
    wait_for_replication(cluster)
    # The unit of the original node restarts it, and it is refused.
    restart_until_registered_or_exited(cluster, name)
    return successor


@pytest.mark.xfail(
    strict=True, raises=WrongOutcomeError, reason="a copied directory has the original's id"
)
def test_rows_survive_a_restart_of_the_moved_nodes(start_cluster):
    cluster = start_cluster(**SERVERS_ONLY)
    cluster.execute("CREATE TABLE events (id INTEGER)")
    cluster.seal()
    wait_for_replication(cluster)
    names, gateway_names = (cluster.get_process_names(role) for role in ["storage", "gateway"])
    successors = [move_node(cluster, name) for name in names]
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
    check_one_of(cluster.execute("SELECT count(*) FROM events"), [(100,)])
