"""A common table expression's name does not decide which kind of statement it belongs to."""

import pytest

from tests.clients.support import connect

XFAIL = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the name is taken for the verb of a write"
)


@pytest.mark.parametrize(
    "name", [*(pytest.param(name, marks=XFAIL) for name in ["merge", "update"]), "merged"]
)
def test_query_with_parameters_returns_its_rows(shared_cluster, table_name, name):
    with connect(shared_cluster) as connection:
        connection.execute(f"CREATE TABLE {table_name} AS SELECT range AS id FROM range(5)")
        sql = f"WITH {name} AS (FROM {table_name}) SELECT id FROM {name} WHERE id > ? ORDER BY id"
        assert connection.execute(sql, [2]).fetchall() == [(3,), (4,)]
