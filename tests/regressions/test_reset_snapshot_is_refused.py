"""`RESET snapshot` works after a session has selected a snapshot that lacks its schema."""

import contextlib

import psycopg
import pytest

from harness.query import QueryClient
from tests.regressions.outcome_support import (
    check_one_of,
    create_schema,
)


def test_session_returns_to_the_latest_snapshot(shared_cluster):
    old_snapshot_id = shared_cluster.seal()
    with create_schema(shared_cluster) as schema:
        shared_cluster.execute(f"CREATE TABLE {schema}.totals AS SELECT 42 AS total")
        shared_cluster.seal()
        with QueryClient(shared_cluster).connect_postgres() as connection:
            connection.execute(f"USE {schema}")
            with contextlib.suppress(psycopg.Error):
                connection.execute(f"SET snapshot = {old_snapshot_id}")
            try:
                connection.execute("RESET snapshot")
                actual = connection.execute(f"FROM {schema}.totals").fetchall()
            except psycopg.Error as error:
                actual = error
        check_one_of(actual, [(42,)])


@pytest.mark.parametrize("sql", ["USE main", "RESET ALL", "SET search_path = 'main'"])
def test_session_leaves_a_dropped_schema(shared_cluster, sql):
    with QueryClient(shared_cluster).connect_postgres() as connection:
        with create_schema(shared_cluster) as schema:
            shared_cluster.seal()
            connection.execute(f"USE {schema}")
        shared_cluster.seal()
        for refused_sql in ["SELECT 1", "SET TIME ZONE 'Asia/Tokyo'"]:
            with pytest.raises(psycopg.Error, match="lacks a schema"):
                connection.execute(refused_sql)
        connection.execute(sql)
        assert connection.execute("SELECT current_schema()").fetchall() == [("main",)]
