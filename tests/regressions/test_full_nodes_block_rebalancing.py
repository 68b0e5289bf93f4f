"""Added storage nodes take pages from two full ones, also under a new metadata leader."""

from harness import wait_until
from harness.membership import start_storage_node
from harness.storage import (
    fill_disk,
    move_to_small_disk,
    wait_for_replication,
)
from tests.regressions.availability_support import (
    check_condition,
    create_arguments,
    create_gateway_client,
    create_random_insert,
    is_command_successful,
    poll_until,
)
from tests.regressions.nodes_support import wait_until_ready


def get_storage_states(cluster):
    nodes = cluster.get_status()["nodes"]
    return {node["name"]: node["state"] for node in nodes if node["role"] == "storage"}


def test_writes_resume_after_nodes_are_added(start_cluster):
    cluster = start_cluster(*create_arguments())
    disks = [move_to_small_disk(cluster, name) for name in ["storage-0", "storage-1"]]
    client = create_gateway_client(cluster)
    client.execute("CREATE TABLE events (value BIGINT)")
    client.execute(create_random_insert(40))
    cluster.seal()
    wait_for_replication(cluster)
    for disk in disks:
        fill_disk(disk)
    client.send_sql(create_random_insert(8, 1), timeout_seconds=3)
    is_command_successful(cluster, "seal", timeout_seconds=3)
    leader = cluster.get_status()["metadata_leader"]
    cluster.restart_process(leader)
    wait_until_ready(cluster, leader)
    poll_until(lambda: list(get_storage_states(cluster).values()).count("catching up") == 2, 10)
    for name in ["storage-3", "storage-4"]:
        start_storage_node(cluster, name)
    wait_until(lambda: len(get_storage_states(cluster)) == 5, "the new nodes are listed")
    can_write = poll_until(
        lambda: not client.send_sql(create_random_insert(8, 2), timeout_seconds=10).error, 20
    )
    check_condition(
        can_write and is_command_successful(cluster, "seal", timeout_seconds=30),
        f"{can_write=}, {get_storage_states(cluster)}",
    )
