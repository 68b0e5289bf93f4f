"""A pipeline that reads an older snapshot can return its connection to the latest one."""

import psycopg
import pytest

from harness.query import QueryClient

COUNT = "SELECT count(*) FROM events"


@pytest.mark.xfail(
    strict=True,
    raises=psycopg.DataError,
    reason="the implicit transaction refuses a reset of the snapshot after its first query",
)
@pytest.mark.parametrize("reset_sql", ["RESET snapshot", "RESET ALL"])
def test_reset_ends_a_pipeline(cluster, reset_sql):
    cluster.execute("CREATE TABLE events AS SELECT 1 AS id")
    snapshot_id = cluster.seal()
    cluster.execute("INSERT INTO events VALUES (2)")
    cluster.seal()
    with QueryClient(cluster).connect_postgres() as connection:
        with connection.pipeline():
            connection.execute(f"SET snapshot = '{snapshot_id}'")
            cursor = connection.execute(COUNT)
            connection.execute(reset_sql)
        assert cursor.fetchall() == [(1,)]
        assert connection.execute(COUNT).fetchall() == [(2,)]
