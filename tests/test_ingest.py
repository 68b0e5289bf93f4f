"""Bulk ingest, DDL and DML with the stock ADBC driver, read back through a mount."""

import pyarrow as pa
import pytest
from adbc_driver_manager import Error

FIRST = pa.table({"id": [1, 2], "name": ["a", "b"]})
SECOND = pa.table({"id": [3], "name": ["c"]})


def read_sealed_rows(cluster, table_name):
    cluster.seal()
    return cluster.query(f"FROM {table_name} ORDER BY ALL")


def test_create_refuses_an_existing_table(shared_cluster, table_name):
    assert shared_cluster.ingest(table_name, FIRST, "create") == 2
    with pytest.raises(Error, match="already exists"):
        shared_cluster.ingest(table_name, SECOND, "create")
    assert read_sealed_rows(shared_cluster, table_name) == [(1, "a"), (2, "b")]


def test_append_refuses_a_missing_table(shared_cluster, table_name):
    with pytest.raises(Error, match=table_name):
        shared_cluster.ingest(table_name, FIRST, "append")
    assert shared_cluster.execute(f"FROM duckdb_tables() WHERE table_name = '{table_name}'") == []


def test_create_append_creates_and_then_appends(shared_cluster, table_name):
    assert shared_cluster.ingest(table_name, FIRST, "create_append") == 2
    assert shared_cluster.ingest(table_name, SECOND, "create_append") == 1
    assert read_sealed_rows(shared_cluster, table_name) == [(1, "a"), (2, "b"), (3, "c")]


def test_replace_discards_rows_and_columns(shared_cluster, table_name):
    shared_cluster.ingest(table_name, FIRST, "replace")
    shared_cluster.ingest(table_name, SECOND, "append")
    shared_cluster.ingest(table_name, pa.table({"weight": [1.5]}), "replace")
    assert read_sealed_rows(shared_cluster, table_name) == [(1.5,)]


def test_empty_input_creates_an_empty_table(shared_cluster, table_name):
    with pytest.raises(Error, match="RecordBatch with 0 rows"):
        shared_cluster.ingest(table_name, FIRST.schema.empty_table(), "create")
    empty_batch = pa.RecordBatch.from_pylist([], FIRST.schema)
    assert shared_cluster.ingest(table_name, empty_batch, "create") == 0
    assert read_sealed_rows(shared_cluster, table_name) == []


@pytest.mark.parametrize("constraint", ["", "PRIMARY KEY"], ids=["plain", "keyed"])
def test_columns_are_matched_by_name(shared_cluster, table_name, constraint):
    shared_cluster.execute(
        f"CREATE TABLE {table_name} "
        f"(id BIGINT {constraint}, origin VARCHAR, destination VARCHAR, priority INT DEFAULT 5)"
    )
    reordered = pa.table({"DESTINATION": ["Oslo"], "origin": ["Riga"], "id": [1]})
    shared_cluster.ingest(table_name, reordered, "append")
    shared_cluster.ingest(table_name, pa.table({"id": pa.array([2], pa.int8())}), "append")
    with pytest.raises(Error, match="colour"):
        shared_cluster.ingest(table_name, pa.table({"id": [3], "colour": ["red"]}), "append")
    assert read_sealed_rows(shared_cluster, table_name) == [
        (1, "Riga", "Oslo", 5),
        (2, None, None, 5),
    ]


@pytest.mark.parametrize("mode", ["append", "replace"])
def test_stream_that_fails_midway_changes_nothing(shared_cluster, table_name, mode):
    def generate_batches():
        yield from SECOND.to_batches() * 50
        raise OSError("the source file ended early")

    shared_cluster.ingest(table_name, FIRST, "create")
    stream = pa.RecordBatchReader.from_batches(SECOND.schema, generate_batches())
    with pytest.raises(Error):
        shared_cluster.ingest(table_name, stream, mode)
    assert read_sealed_rows(shared_cluster, table_name) == [(1, "a"), (2, "b")]


def test_statements_commit_without_a_fetch(shared_cluster, table_name):
    with shared_cluster.connect_writer() as connection, connection.cursor() as cursor:
        cursor.execute(f"CREATE TABLE {table_name} AS SELECT range AS id FROM range(5)")
        cursor.execute(f"INSERT INTO {table_name} VALUES (10)")
        cursor.execute(f"UPDATE {table_name} SET id = id + 100 WHERE id < 2")
        cursor.execute(f"DELETE FROM {table_name} WHERE id BETWEEN 2 AND 3")
        cursor.execute(f"ALTER TABLE {table_name} ADD COLUMN name VARCHAR DEFAULT 'x'")
    assert read_sealed_rows(shared_cluster, table_name) == [
        (4, "x"),
        (10, "x"),
        (100, "x"),
        (101, "x"),
    ]


def test_fetching_a_write_does_not_repeat_it(shared_cluster, table_name):
    shared_cluster.execute(f"CREATE TABLE {table_name} (id BIGINT)")
    assert shared_cluster.execute(f"INSERT INTO {table_name} VALUES (7) RETURNING id") == [(7,)]
    assert read_sealed_rows(shared_cluster, table_name) == [(7,)]


def test_readers_see_a_write_only_after_a_seal(cluster):
    cluster.ingest("items", FIRST)
    first_snapshot_id = cluster.seal()
    cluster.ingest("items", SECOND)
    assert cluster.execute("SELECT count(*) FROM items") == [(3,)]
    assert cluster.query("SELECT count(*) FROM items") == [(2,)]
    assert cluster.seal() > first_snapshot_id
    assert cluster.query("SELECT count(*) FROM items") == [(3,)]
    assert cluster.query("SELECT count(*) FROM items", first_snapshot_id) == [(2,)]
