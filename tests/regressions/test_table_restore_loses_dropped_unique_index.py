"""A table restored from a snapshot that records its dropped UNIQUE index admits no duplicate."""

import pytest
from adbc_driver_manager import Error

from tests.regressions.availability_support import import_database
from tests.regressions.guard_support import fail_over
from tests.regressions.nodes_support import SERVERS_ONLY
from tests.regressions.outcome_support import check_outcome, try_sql
from tests.regressions.test_failed_index_rebuild_admits_duplicates import SETUP


@pytest.mark.parametrize("table_name", ["reports", "copied"])
def test_restored_table_refuses_a_duplicate(start_cluster, table_name):
    cluster = start_cluster(**SERVERS_ONLY)
    import_database(cluster, SETUP, "STORAGE_VERSION 'latest'")
    cluster.execute("DELETE FROM reports WHERE hour(payload.sent_at::TIMESTAMPTZ) = 20")
    snapshot_id = cluster.seal()
    # The next start rebuilds the index, and drops its record.
    fail_over(cluster)
    with pytest.raises(Error, match="Duplicate key"):
        cluster.execute("INSERT INTO reports FROM reports")

    arguments = [] if table_name == "reports" else ["--as", table_name]
    result = cluster.run_cli(
        "table", "restore", "reports", "--from", snapshot_id, *arguments, check=False
    )
    if result.returncode != 0:
        # A refusal that names the index is correct too.
        assert "by_day" in result.stderr
        table_name = "reports"
    try_sql(cluster, f"INSERT INTO {table_name} FROM {table_name}")
    rows = cluster.execute(f"SELECT count(*) FROM {table_name}")
    check_outcome(rows == [(1,)], rows)
