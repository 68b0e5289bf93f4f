"""A CSV scan that skips bad rows keeps those that DuckDB keeps, or the statement is refused."""

import duckdb
import pytest

from tests.clients.support import connect

OPTIONS = ["ignore_errors = true", "store_rejects = true"]


def create_source(directory, weight, option):
    (path := directory / "parcels.csv").write_text(f"weight,id\n10,1\n{weight},2\n30,3\n")
    return f"read_csv('{path}', {option}, types = {{'weight': 'INTEGER'}})"


@pytest.mark.parametrize("option", OPTIONS, ids=["ignore", "reject"])
def test_insert_keeps_a_row_with_a_bad_unused_value(shared_cluster, table_name, tmp_path, option):
    source = create_source(tmp_path, "n/a", option)
    with connect(shared_cluster) as connection:
        connection.execute(f"CREATE TABLE {table_name} (id BIGINT, loaded_at TIMESTAMPTZ)")
        connection.execute(f"INSERT INTO {table_name} SELECT id, now() FROM {source}")
        rows = connection.execute(f"SELECT id FROM {table_name} ORDER BY id").fetchall()
    assert rows == [(1,), (2,), (3,)]


@pytest.mark.parametrize("form", ["scan", "view", "relation", "attached"])
def test_delete_is_refused_only_if_rows_are_skipped(shared_cluster, table_name, tmp_path, form):
    source = create_source(tmp_path, 20, OPTIONS[0])
    with connect(shared_cluster) as connection:
        connection.execute(f"CREATE TABLE {table_name} AS FROM range(1, 5) t(id)")
        connection.execute(f"CREATE TEMP VIEW parcels AS FROM {source}")
        connection.execute(
            f"ATTACH ':memory:' AS files; CREATE VIEW files.parcels AS FROM {source}"
        )
        connection.register("scanned", connection.sql(f"FROM {source}"))
        names = {"scan": source, "view": "parcels", "relation": "scanned"}
        query = f"SELECT id FROM {names.get(form, 'files.parcels')}"
        delete = f"DELETE FROM {table_name} WHERE id NOT IN ({query})"
        assert connection.execute(delete).fetchall() == [(1,)]
        create_source(tmp_path, "n/a", OPTIONS[0])
        with pytest.raises(duckdb.NotImplementedException, match="rows that it skips"):
            connection.execute(delete)
        connection.execute(f"CREATE TEMP TABLE ids AS {query}")
        delete = f"DELETE FROM {table_name} WHERE id NOT IN (FROM ids)"
        assert connection.execute(delete).fetchall() == [(0,)]
