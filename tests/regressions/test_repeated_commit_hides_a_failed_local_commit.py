"""After the commit of an attached database has failed, a repeated `commit()` fails too."""

import duckdb
import pytest

from tests.clients.support import connect


def test_repeated_commit_fails(shared_cluster):
    with connect(shared_cluster) as connection, connection.cursor() as other:
        connection.execute("ATTACH ':memory:' AS jobs; CREATE TABLE jobs.runs (id INT PRIMARY KEY)")
        connection.execute("BEGIN; INSERT INTO jobs.runs VALUES (1), (2)")
        other.execute("INSERT INTO jobs.runs VALUES (1)")
        for _ in range(3):
            with pytest.raises(duckdb.TransactionException, match="Failed to commit"):
                connection.commit()
        connection.execute("BEGIN; INSERT INTO jobs.runs VALUES (3)").commit().commit()
        assert connection.execute("FROM jobs.runs ORDER BY id").fetchall() == [(1,), (3,)]
