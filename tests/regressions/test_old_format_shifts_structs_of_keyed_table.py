"""In storage versions before 2.0, the new rows of a table with a key or an index have their own
STRUCT and UNION values, however they are written."""

import duckdb
import pytest

from tests.regressions.replay_support import create_arguments
from tests.test_exact_recovery import count_checkpointed_commits

ROWS = "SELECT id, {'x': id} AS label FROM range(3000, 8000) t(id)"
KEYED = "CREATE TABLE # (id BIGINT PRIMARY KEY, label STRUCT(x BIGINT))"
INSERT = f"INSERT INTO # {ROWS}"
# The definition, and the write. `None` is an ingest.
CASES = {
    "inserted": (KEYED, INSERT),
    "ingested": (KEYED, None),
    "upserted": (KEYED, f"INSERT OR REPLACE INTO # {ROWS}"),
    "merged": (KEYED, f"MERGE INTO # USING ({ROWS}) USING (id) WHEN NOT MATCHED THEN INSERT"),
    "moved": (
        KEYED,
        "UPDATE # SET id = id + 3000, label = {'x': id + 3000};"
        "INSERT INTO # SELECT id, {'x': id} FROM range(6000, 8000) t(id)",
    ),
    "indexed": (
        "CREATE TABLE # (id BIGINT, label STRUCT(x BIGINT)); CREATE INDEX by_id ON # (id)",
        None,
    ),
    "named": (
        "CREATE TYPE point AS STRUCT(x BIGINT); CREATE TABLE # (id BIGINT UNIQUE, label point)",
        INSERT,
    ),
    "united": ("CREATE TABLE # (id BIGINT UNIQUE, label UNION(s STRUCT(x BIGINT), n INT))", INSERT),
}


def create_query(table):
    return f"SELECT count(*) FILTER (label::VARCHAR = {{'x': id}}::VARCHAR) FROM {table}"


@pytest.mark.parametrize("storage_version", ["v1.2.0", "v1.5.0"])
def test_new_rows_keep_their_values(start_cluster, storage_version):
    cluster = start_cluster(*create_arguments(storage_version))
    row_counts = {}
    for table, (definition, write) in CASES.items():
        cluster.execute(
            definition.replace("#", table), f"INSERT INTO {table} (id) FROM range(3000)"
        )
        cluster.seal()
        if write:
            cluster.execute(write.replace("#", table))
        else:
            cluster.ingest(table, duckdb.sql(ROWS).to_arrow_table(), mode="append")
        row_counts[table] = cluster.execute(create_query(table))
    assert row_counts == {table: [(5000,)] for table in CASES}
    cluster.seal()
    assert {table: cluster.query(create_query(table)) for table in CASES} == row_counts


def test_update_with_a_repeated_source_row_keeps_its_values(start_cluster):
    """It deletes and inserts its rows, although its plan updates them in place."""
    cluster = start_cluster(*create_arguments("v1.5.0"))
    cluster.execute(KEYED.replace("#", "joined"), "INSERT INTO joined (id) FROM range(3000)")
    cluster.seal()
    cluster.execute("UPDATE joined SET label = {'x': id} FROM range(2) WHERE id >= 1000")
    assert cluster.execute(create_query("joined")) == [(2000,)]


def test_large_load_keeps_its_values(start_cluster):
    """A staging table would get a partial row group of compressed NULLs, and then the new rows."""
    cluster = start_cluster(*create_arguments("v1.5.0"), "--gateway-arg=--staging-threshold=1MiB")
    cluster.execute(KEYED.replace("#", "loaded"), "INSERT INTO loaded (id) FROM range(250000)")
    rows = duckdb.sql("SELECT id, {'x': id} AS label FROM range(250000, 500000) t(id)")
    cluster.ingest("loaded", rows.to_arrow_table(), mode="append")
    assert cluster.execute(create_query("loaded")) == [(250000,)]


@pytest.mark.parametrize(("storage_version", "expected_count"), [("v1.5.0", 1), ("v2.0.0", 0)])
def test_only_those_inserts_take_a_checkpoint(start_cluster, storage_version, expected_count):
    cluster = start_cluster(*create_arguments(storage_version))
    statements = [
        KEYED.replace("#", "keyed"),
        INSERT.replace("#", "keyed"),
        "UPDATE keyed SET label = {'x': 1}; DELETE FROM keyed WHERE id = 3000",
        f"CREATE TABLE plain AS {ROWS}; INSERT INTO plain {ROWS}",
        "CREATE TABLE listed (id INT PRIMARY KEY, labels STRUCT(x INT)[])",
        "INSERT INTO listed VALUES (1, [{'x': 1}])",
    ]
    assert count_checkpointed_commits(cluster, *statements) == expected_count
