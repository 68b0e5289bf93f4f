"""After `restore` replaces a snapshot with a lost page, a failover needs only two storage nodes."""

import pytest

from tests.regressions.availability_support import (
    check_condition,
    create_arguments,
    is_command_successful,
    list_log_lines,
)
from tests.regressions.lost_page_support import corrupt_pages

TABLE_NAME = "qzjxkvwmpfh7"


@pytest.mark.parametrize("is_stopped_early", [False, True])
def test_gateway_starts(start_cluster, is_stopped_early):
    cluster = start_cluster(*create_arguments("--stall-timeout=3s"))
    cluster.execute("CREATE TABLE orders AS SELECT 1 AS id")
    intact_id = cluster.seal()
    cluster.execute(f"CREATE TABLE {TABLE_NAME} AS SELECT 1 AS id")
    cluster.seal()
    corrupt_pages(cluster, 3, TABLE_NAME.encode())
    if is_stopped_early:
        cluster.kill_process("storage-2")
    cluster.run_cli("restore", intact_id)
    if not is_stopped_early:
        cluster.kill_process("storage-2")
    # The gateway that wrote the page has it in its cache, and may be the standby by now.
    gateway_names = cluster.get_process_names("gateway")
    for name in gateway_names:
        cluster.kill_process(name)
    cluster.restart_process(gateway_names[0])
    sql = "INSERT INTO orders VALUES (2)"
    is_written = is_command_successful(cluster, "sql", sql, timeout_seconds=120)
    check_condition(is_written, list_log_lines(cluster, "gateway", "WARN")[-5:])
