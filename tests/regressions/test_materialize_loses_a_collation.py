"""A materialized relation compares text as its source does, or is refused."""

import contextlib

import duckdb
import pytest

from tests.clients.support import connect

XFAIL = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="evaluate() does not check for collations"
)


@pytest.mark.parametrize("is_materialized", [pytest.param(True, marks=XFAIL), False])
def test_filter_uses_the_collation(shared_cluster, table_name, is_materialized):
    with connect(shared_cluster) as connection:
        connection.execute(f"CREATE TABLE {table_name} (code VARCHAR COLLATE NOCASE)")
        connection.execute(f"INSERT INTO {table_name} VALUES ('a'), ('A')")
        relation = connection.sql(f"FROM {table_name}")
        with contextlib.suppress(duckdb.NotImplementedException):
            relation = relation.materialize() if is_materialized else relation
        assert sorted(relation.filter("code = 'a'").fetchall()) == [("A",), ("a",)]
