"""On the PostgreSQL port, the statements before one Sync run in one implicit transaction."""

import psycopg
import pytest

from harness.query import QueryClient

COUNT = "SELECT count(*) FROM events"


@pytest.fixture
def connection(cluster):
    cluster.execute("CREATE TABLE events AS SELECT 1 AS id")
    cluster.seal()
    with QueryClient(cluster).connect_postgres() as connection:
        yield connection


def add_event(cluster):
    cluster.execute("INSERT INTO events VALUES (2)")
    return cluster.seal()


def test_pipeline_keeps_its_snapshot_and_local_settings(cluster, connection):
    with connection.pipeline():
        assert connection.execute(COUNT).fetchall() == [(1,)]
        snapshot_id = add_event(cluster)
        assert connection.execute(COUNT).fetchall() == [(1,)]
    assert connection.execute(COUNT).fetchall() == [(2,)]

    add_event(cluster)
    with connection.pipeline():
        connection.execute(f"SET LOCAL snapshot = '{snapshot_id}'")
        connection.execute("SET LOCAL TIME ZONE 'Asia/Tokyo'")
        count, zone = connection.execute(COUNT), connection.execute("SHOW TimeZone")
    assert (count.fetchall(), zone.fetchall()) == ([(2,)], [("Asia/Tokyo",)])
    assert connection.execute(COUNT).fetchall() == [(3,)]
    assert connection.execute("SHOW TimeZone").fetchall() == [("UTC",)]


def test_sync_ends_only_the_implicit_transaction(connection):
    status = psycopg.pq.TransactionStatus
    with pytest.raises(psycopg.errors.UndefinedTable), connection.pipeline():
        connection.execute("SET LOCAL TIME ZONE 'Asia/Tokyo'")
        connection.execute("FROM missing")
    assert connection.info.transaction_status == status.IDLE
    assert connection.execute("SHOW TimeZone").fetchall() == [("UTC",)]

    with connection.pipeline():
        connection.execute(COUNT)
        connection.execute("BEGIN")
    assert connection.info.transaction_status == status.INTRANS
    connection.execute("ROLLBACK")
    with pytest.raises(psycopg.Error, match="run BEGIN first"):
        connection.execute("CREATE TEMP TABLE lost AS SELECT %s AS id", [1])
