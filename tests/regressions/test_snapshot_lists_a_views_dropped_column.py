"""Once a query has refreshed a view's columns after DROP COLUMN, the next snapshot and the next
gateway list the refreshed columns, also if no write follows."""

import pytest

from tests.regressions.availability_support import CheckError, check_condition
from tests.regressions.replay_support import create_arguments, fail_over

QUERY = "SELECT column_name, comment FROM duckdb_columns() WHERE table_name = 'all_events'"


@pytest.mark.xfail(
    strict=True, raises=CheckError, reason="the ALTER's checkpoint stores the view's old columns"
)
@pytest.mark.parametrize("has_failover", [False, True])
def test_dropped_column_of_a_view_stays_dropped_without_a_write(start_cluster, has_failover):
    cluster = start_cluster(*create_arguments())
    cluster.execute(
        "CREATE TABLE events (id INT, kind INT); CREATE VIEW all_events AS FROM events",
        "CREATE TABLE absent (id INT); CREATE VIEW invalid AS FROM absent; DROP TABLE absent",
        "COMMENT ON COLUMN all_events.kind IS 'old'",
    )
    cluster.seal()
    expected = cluster.execute("ALTER TABLE events DROP COLUMN kind", "FROM all_events", QUERY)
    assert expected == [("id", None)]
    if has_failover:
        fail_over(cluster)
    columns = cluster.query(QUERY, cluster.seal())
    assert cluster.execute(QUERY) == expected
    check_condition(columns == expected, f"the snapshot lists {columns}")
