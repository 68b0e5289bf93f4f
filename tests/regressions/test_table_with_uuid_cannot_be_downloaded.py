"""A local statement reads a stored table whose columns travel as text but are not VARCHAR."""

import duckdb
import pytest

from tests.clients.support import connect

XFAIL = pytest.mark.xfail(
    strict=True,
    raises=duckdb.ConversionException,
    reason="the collation probe casts its sample text to the column's type",
)
VALUES = ["uuid()", "'[1]'::JSON", "'01'::BIT", "1::BIGNUM", "TIMETZ '10:00:00+01'"]


@pytest.mark.parametrize("value", [*(pytest.param(item, marks=XFAIL) for item in VALUES), "'text'"])
def test_python_function_reads_the_table(shared_cluster, table_name, value):
    with connect(shared_cluster) as connection:
        connection.execute(f"CREATE TABLE {table_name} AS SELECT 1 AS id, {value} AS payload")
        connection.create_function("increment", lambda number: number + 1, ["INT"], "INT")
        assert connection.execute(f"SELECT increment(id) FROM {table_name}").fetchall() == [(2,)]
