"""A common table expression's name does not decide which kind of statement it belongs to."""

import pytest

from tests.clients.support import connect


@pytest.mark.parametrize("prefix", ["WITH", "WITH RECURSIVE", "WITH delete AS (SELECT 1),"])
@pytest.mark.parametrize("name", ["merge", "update", "merged"])
def test_query_with_parameters_returns_its_rows(shared_cluster, table_name, name, prefix):
    with connect(shared_cluster) as connection:
        connection.execute(f"CREATE TABLE {table_name} AS SELECT range AS id FROM range(5)")
        sql = f"{prefix} {name} AS (FROM {table_name}) "
        sql += f"SELECT id FROM {name} WHERE id > ? ORDER BY id"
        assert connection.execute(sql, [2]).fetchall() == [(3,), (4,)]
