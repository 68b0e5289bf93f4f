"""Once a query has refreshed a view's columns after DROP COLUMN, the next snapshot and the next
gateway list the refreshed columns, also if no write follows."""

import pytest

from tests.regressions.availability_support import check_condition
from tests.regressions.replay_support import create_arguments, fail_over

QUERY = "SELECT column_name, comment FROM duckdb_columns() WHERE table_name = 'all_events'"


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


@pytest.mark.parametrize("storage_version", ["v1.2.0", "v2.0.0"])
def test_snapshot_lists_the_columns_of_nested_views(start_cluster, storage_version):
    cluster = start_cluster(*create_arguments(storage_version))
    cluster.execute(
        'CREATE SCHEMA sales; CREATE TABLE sales."My.Events" (id INT, kind INT);'
        'CREATE VIEW sales.recent AS FROM "My.Events"; CREATE VIEW all_events AS FROM sales.recent'
    )
    for change, expected in [("DROP kind", ["id"]), ("ADD mass INT", ["id", "mass"])]:
        cluster.execute(f'ALTER TABLE sales."My.Events" {change}')
        assert cluster.query(QUERY, cluster.seal()) == [(name, None) for name in expected]


def test_checkpoint_binds_no_commented_view_of_an_old_storage_version(start_cluster):
    """DuckDB would crash in the checkpoint."""
    cluster = start_cluster(*create_arguments("v1.2.0"))
    cluster.execute(
        "CREATE TABLE events AS SELECT 1 AS id, 2 AS kind; CREATE VIEW recent AS FROM events",
        "CREATE VIEW all_events AS FROM recent",
        "COMMENT ON COLUMN recent.kind IS 'old'",
    )
    gateway = cluster.get_active_gateway()
    cluster.execute("ALTER TABLE events DROP COLUMN kind")
    assert cluster.query("FROM all_events", cluster.seal()) == [(1,)]
    assert cluster.get_active_gateway() == gateway
