"""A local statement reads a stored table whose columns travel as text but are not VARCHAR."""

import pytest

from tests.clients.support import connect

VALUES = ["uuid()", "'[1]'::JSON", "'01'::BIT", "1::BIGNUM", "TIMETZ '10:00:00+01'"]


@pytest.mark.parametrize("value", [*VALUES, "'text'"])
def test_python_function_reads_the_table(shared_cluster, table_name, value):
    with connect(shared_cluster) as connection:
        connection.execute(f"CREATE TABLE {table_name} AS SELECT 1 AS id, {value} AS payload")
        connection.create_function("increment", lambda number: number + 1, ["INT"], "INT")
        assert connection.execute(f"SELECT increment(id) FROM {table_name}").fetchall() == [(2,)]


@pytest.mark.parametrize("value", VALUES)
def test_attached_copy_has_the_values_and_types(shared_cluster, table_name, value):
    with connect(shared_cluster) as connection:
        connection.execute(f"CREATE TABLE {table_name} AS SELECT {value} AS payload")
        connection.execute("ATTACH ':memory:' AS archive")
        connection.execute(f"CREATE TABLE archive.items AS FROM {table_name}")
        query = "SELECT typeof(payload), payload::VARCHAR FROM "
        expected = connection.execute(query + table_name).fetchall()
        assert connection.execute(query + "archive.items").fetchall() == expected
