"""A pipeline that reads an older snapshot can return its connection to the latest one."""

import psycopg
import pytest

from harness.query import QueryClient

COUNT = "SELECT count(*) FROM events"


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


def test_script_selects_several_snapshots(cluster):
    cluster.execute("CREATE TABLE events AS SELECT 1 AS id")
    snapshot_id = cluster.seal()
    cluster.execute("INSERT INTO events VALUES (2)")
    cluster.seal()
    with QueryClient(cluster).connect_postgres() as connection:
        cursor = connection.execute(
            f"SET LOCAL TIME ZONE 'Asia/Tokyo'; {COUNT}; SET LOCAL snapshot = '{snapshot_id}'; "
            f"{COUNT}; SHOW TimeZone"
        )
        results = [result.fetchall() for result in cursor.results() if result.description]
        assert results == [[(2,)], [(1,)], [("Asia/Tokyo",)]]
        assert connection.execute("SHOW TimeZone").fetchall() == [("UTC",)]

        with connection.pipeline():
            assert connection.execute(COUNT).fetchall() == [(2,)]
            connection.execute(f"SELECT set_config('snapshot', '{snapshot_id}', false)")
            assert connection.execute(COUNT).fetchall() == [(1,)]
            connection.execute("RESET snapshot")
            assert connection.execute(COUNT).fetchall() == [(2,)]
            cluster.execute("INSERT INTO events VALUES (3)")
            cluster.seal()
            assert connection.execute(COUNT).fetchall() == [(2,)]

        for first_sql in ["CREATE TEMP TABLE events AS SELECT 1 AS id", "BEGIN"]:
            with pytest.raises(psycopg.DataError, match="the transaction reads snapshot"):
                connection.execute(f"{first_sql}; {COUNT}; SET snapshot = '{snapshot_id}'")
