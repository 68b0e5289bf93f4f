"""Moves storage nodes to other addresses, while the units of the originals keep restarting them."""

import shutil

from harness import wait_until
from harness.membership import reserve_address
from harness.storage import wait_for_replication
from tests.regressions.nodes_support import wait_until_ready


def list_storage_addresses(cluster):
    nodes = cluster.get_status()["nodes"]
    return {node["name"]: node["address"] for node in nodes if node["role"] == "storage"}


def restart_until_registered_or_exited(cluster, name):
    message = "storage node has registered"
    previous_count = cluster.read_log(name).count(message)
    cluster.restart_process(name)
    wait_until(
        lambda: (
            cluster.read_log(name).count(message) > previous_count
            or cluster.get_process_state(name) == "exited"
        ),
        f"{name} registers or exits",
    )


def create_successor_command(cluster, name, directory):
    """Returns a new address, and the node's command with that address and `directory`."""
    address, command = reserve_address(), list(cluster.get_process(name)["command"])
    for flag, value in [
        ("--listen", address),
        ("--metrics-listen", reserve_address()),
        ("--data-dir", directory),
    ]:
        command[command.index(flag) + 1] = value
    return address, command


def move_node(cluster, name, is_directory_copied):
    """Kills the node, and returns the process of its registered successor."""
    directory = cluster.directory / f"successor-{name}"
    address, command = create_successor_command(cluster, name, directory)
    cluster.kill_process(name)
    if is_directory_copied:
        shutil.copytree(cluster.get_process(name)["data_dir"], directory)
    successor = cluster.spawn_process(f"successor-{name}", command)
    wait_until(lambda: list_storage_addresses(cluster)[name] == address, "the successor registers")
    wait_for_replication(cluster)
    return successor


def count_rows_after_restart_of_moved_nodes(cluster, is_directory_copied):
    """Writes 100 unsealed rows to the successors. The originals then start before they restart."""
    cluster.execute("CREATE TABLE events (id INTEGER)")
    cluster.seal()
    wait_for_replication(cluster)
    names, gateway_names = (cluster.get_process_names(role) for role in ["storage", "gateway"])
    successors = []
    for name in names:
        successors.append(move_node(cluster, name, is_directory_copied))
        restart_until_registered_or_exited(cluster, name)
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
    return cluster.execute("SELECT count(*) FROM events")[0][0]
