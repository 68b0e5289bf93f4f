"""`commit()` rolls back silently only after an error that fails DuckDB's transaction too."""

import contextlib

import duckdb
import pytest

from tests.clients.support import LOCAL_CONFIG, connect

BAD_PARAMETERS = {"list": [[{"depot": "RTM"}, "unknown"]], "integer": [2**200], "text": "a"}


def run_transaction(connection, table_name, statement, parameters):
    connection.execute(f"CREATE TABLE {table_name} (id INTEGER)")
    connection.execute(f"BEGIN; INSERT INTO {table_name} VALUES (1)")
    with pytest.raises(duckdb.Error):
        connection.execute(statement.format(table_name), parameters)
    return connection.commit().execute(f"FROM {table_name}").fetchall()


@pytest.mark.parametrize("kind", BAD_PARAMETERS)
@pytest.mark.parametrize(
    "statement", ["INSERT INTO {} VALUES (?)", "SELECT ? FROM glob('*')"], ids=["gateway", "local"]
)
def test_commit_raises_an_error_if_duckdb_would_commit(shared_cluster, table_name, statement, kind):
    with duckdb.connect(config=LOCAL_CONFIG) as connection:
        assert run_transaction(connection, table_name, statement, BAD_PARAMETERS[kind]) == [(1,)]
    with (
        connect(shared_cluster) as connection,
        pytest.raises(duckdb.TransactionException, match="rolled back"),
    ):
        run_transaction(connection, table_name, statement, BAD_PARAMETERS[kind])


def test_commit_rolls_back_after_a_failed_statement_as_duckdb_does(shared_cluster, table_name):
    for connection in [duckdb.connect(config=LOCAL_CONFIG), connect(shared_cluster)]:
        with contextlib.closing(connection):
            assert run_transaction(connection, table_name, "INSERT INTO {} VALUES (?)", ["a"]) == []
