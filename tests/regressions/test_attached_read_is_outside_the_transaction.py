"""A transaction reads one snapshot of an attached database, so it loses no concurrent update."""

import contextlib

import duckdb
import pytest

from tests.clients.support import connect


@pytest.mark.parametrize("is_read_first", [True, False])
def test_each_committed_increment_counts(shared_cluster, tmp_path, is_read_first):
    with connect(shared_cluster) as connection, connection.cursor() as other:
        connection.execute(f"ATTACH '{tmp_path}/state.duckdb' AS state")
        connection.execute("CREATE TABLE state.counter AS SELECT 0 AS value")
        connection.begin()
        if not is_read_first:
            connection.execute("DELETE FROM state.counter WHERE value < 0")
        [(value,)] = connection.execute("FROM state.counter").fetchall()
        other.execute("UPDATE state.counter SET value = value + 1").fetchall()
        commit_count = 1
        with contextlib.suppress(duckdb.TransactionException):
            connection.execute("UPDATE state.counter SET value = ?", [value + 1])
            connection.commit()
            commit_count += 1
        assert other.execute("FROM state.counter").fetchall() == [(commit_count,)]
