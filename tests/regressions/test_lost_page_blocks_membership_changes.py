"""`node add` completes once `restore` has replaced a snapshot with a page without a valid copy."""

import struct

import pytest

from harness import wait_until
from harness.membership import start_storage_node
from harness.tools import get_binary_path
from tests.regressions.availability_support import (
    check_condition,
    is_command_successful,
    list_problem_codes,
)
from tests.regressions.lost_page_support import corrupt_pages
from tests.regressions.nodes_support import SERVERS_ONLY, create_events


@pytest.mark.parametrize("corrupt_copy_count", [2, 3])
def test_node_add_completes(start_cluster, corrupt_copy_count):
    cluster = start_cluster(**SERVERS_ONLY)
    cluster.execute("CREATE TABLE orders AS SELECT 1 AS id")
    intact_id = cluster.seal()
    create_events(cluster, 100_000)
    [(value,)] = cluster.execute("SELECT hash(50000::BIGINT)")
    corrupt_pages(cluster, corrupt_copy_count, struct.pack("<Q", value))
    cluster.run_cli("restore", intact_id)
    cluster.seal()

    start_storage_node(cluster, "storage-3")
    arguments = ["node", "add", "storage-3"]
    is_added = is_command_successful(cluster, *arguments, timeout_seconds=120)
    check_condition(is_added, cluster.get_status()["problems"])
    is_lost = corrupt_copy_count == 3
    wait_until(lambda: list_problem_codes(cluster) == ["pages_lost"] * is_lost, "status is exact")

    config_path = cluster.description["config"]
    command = [get_binary_path(), "--config", config_path, "node", "remove", "storage-0"]
    removal = cluster.spawn_process("removal", command)
    if is_lost:
        # A running node keeps its corrupt copy, which may become readable again.
        wait_until(lambda: "handing over" in cluster.read_log("removal"), "the groups have moved")
        cluster.kill_process("storage-0")
    assert removal.wait(120) == 0
    assert ("pages_lost" in list_problem_codes(cluster)) == is_lost
