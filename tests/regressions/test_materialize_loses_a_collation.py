"""A materialized relation compares text as its source does, or is refused."""

import contextlib

import duckdb
import pytest

from tests.clients.support import connect


@pytest.mark.parametrize("is_materialized", [True, False])
def test_filter_uses_the_collation(shared_cluster, table_name, is_materialized):
    with connect(shared_cluster) as connection:
        connection.execute(f"CREATE TABLE {table_name} (code VARCHAR COLLATE NOCASE)")
        connection.execute(f"INSERT INTO {table_name} VALUES ('a'), ('A')")
        relation = connection.sql(f"FROM {table_name}")
        with contextlib.suppress(duckdb.NotImplementedException):
            relation = relation.materialize() if is_materialized else relation
        assert sorted(relation.filter("code = 'a'").fetchall()) == [("A",), ("a",)]


@pytest.mark.parametrize(
    "sql",
    [
        "PIVOT {table} ON kind USING count(*) GROUP BY code, id",
        "BEGIN; FROM {table}; COMMIT",
        "UPDATE {table} SET kind = 'y' RETURNING code",
    ],
)
def test_kept_rows_can_be_fetched_but_not_filtered(shared_cluster, table_name, sql):
    with connect(shared_cluster) as connection:
        connection.execute(f"""CREATE TABLE {table_name} AS
            SELECT code COLLATE NOCASE AS code, 'x' AS kind, id
            FROM (VALUES (1, 'a'), (2, 'A')) t(id, code)""")
        relation = connection.sql(sql.format(table=table_name))
        assert sorted(row[0] for row in relation.fetchall()) == ["A", "a"]
        with pytest.raises(duckdb.NotImplementedException, match="collation"):
            relation.filter("code = 'a'").fetchall()
