"""`restore` of an intact snapshot works if the latest one's catalog has no valid copy."""

import pytest

from tests.regressions.availability_support import (
    check_condition,
    is_command_successful,
)
from tests.regressions.lost_page_support import corrupt_pages
from tests.regressions.nodes_support import SERVERS_ONLY
from tests.test_recovery import stop_gateways

# It has no repeated part, so a compressed page holds it as it is.
TABLE_NAME = "qZ8xK2vN7mB4wL9pR3tY6uH1jD5fG0sA"


@pytest.mark.parametrize("corrupt_copy_count", [2, 3])
def test_intact_snapshot_is_restored(start_cluster, tmp_path, corrupt_copy_count):
    cluster = start_cluster(**SERVERS_ONLY)
    cluster.execute("CREATE TABLE orders AS SELECT 1 AS id")
    intact_id = cluster.seal()
    cluster.execute(f"CREATE TABLE {TABLE_NAME} (id INTEGER)")
    cluster.seal()
    stop_gateways(cluster)
    corrupt_pages(cluster, corrupt_copy_count, TABLE_NAME.encode())
    cluster.restart_process("gateway-0")

    arguments = ["restore", intact_id, "--output-dir", tmp_path]
    is_restored = is_command_successful(cluster, *arguments, timeout_seconds=180)
    check_condition(is_restored, cluster.read_log("gateway-0")[-500:])
    assert cluster.execute("FROM orders") == [(1,)]
