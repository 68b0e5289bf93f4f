"""A catalog query that works without an attached database also works with one."""

import pytest

from tests.clients.support import connect

QUERIES = [
    "SELECT count(*) > 0 FROM duckdb_functions() WHERE function_name = 'abs'",
    "SELECT count(information_schema.columns.column_name) > 0 FROM information_schema.columns",
]


@pytest.mark.parametrize("sql", QUERIES)
def test_catalog_query_binds(shared_cluster, sql):
    with connect(shared_cluster) as connection:
        connection.execute("ATTACH ':memory:' AS scratch")
        connection.execute("CREATE MACRO scratch.add_one(number) AS number + 1")
        connection.execute("CREATE TABLE scratch.items (id INTEGER)")
        assert connection.execute(sql).fetchall() == [(True,)]
