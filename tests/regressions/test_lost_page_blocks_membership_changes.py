"""`node add` completes once `restore` has replaced a snapshot with a page without a valid copy."""

import struct

import pytest

from harness.membership import start_storage_node
from tests.regressions.availability_support import (
    CheckError,
    check_condition,
    is_command_successful,
)
from tests.regressions.lost_page_support import corrupt_pages
from tests.regressions.nodes_support import SERVERS_ONLY, create_events

OPEN_BUG = pytest.mark.xfail(
    strict=True, raises=CheckError, reason="the nodes of an unrepairable page never catch up"
)


@pytest.mark.parametrize(
    ("corrupt_copy_count", "timeout_seconds"), [(2, 120), pytest.param(3, 15, marks=OPEN_BUG)]
)
def test_node_add_completes(start_cluster, corrupt_copy_count, timeout_seconds):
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
    is_added = is_command_successful(cluster, *arguments, timeout_seconds=timeout_seconds)
    check_condition(is_added, cluster.get_status()["problems"])
