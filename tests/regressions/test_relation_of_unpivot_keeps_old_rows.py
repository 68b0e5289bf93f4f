"""A relation runs its query each time that it is read, whichever word the query starts with."""

import pytest

from tests.clients.support import connect

QUERIES = [
    "UNPIVOT {table} ON weight",
    "PIVOT {table} ON weight IN (5) USING count(*)",
    "TABLE {table}",
    "WITH scans AS (FROM {table}) (FROM scans)",
]


@pytest.mark.parametrize("query", [*QUERIES, "FROM (TABLE {table})"])
def test_relation_sees_a_later_insert(shared_cluster, table_name, query):
    with connect(shared_cluster) as connection:
        connection.execute(f"CREATE TABLE {table_name} AS SELECT 1 AS id, 5 AS weight")
        relation = connection.sql(query.format(table=table_name))
        connection.execute(f"INSERT INTO {table_name} VALUES (2, 5)")
        assert sorted(row[0] for row in relation.fetchall()) == [1, 2]
