"""`executemany` of an upsert has the result of running it row by row."""

import random

import duckdb
import pytest

from tests.regressions.availability_support import EMBEDDED_CONFIG
from tests.regressions.outcome_support import (
    check_one_of,
    create_schema,
)

ROWS = [(index, 0) for index in range(16)]
CREATE_TABLE = "CREATE TABLE {0}.shipments (id INTEGER PRIMARY KEY, version INTEGER)"


def execute_rows(cluster, sql):
    with cluster.connect_writer() as connection, connection.cursor() as cursor:
        cursor.executemany(sql, ROWS)


def test_new_keys_are_stored_in_order(shared_cluster):
    with create_schema(shared_cluster) as schema:
        shared_cluster.execute(CREATE_TABLE.format(schema))
        execute_rows(shared_cluster, f"INSERT OR REPLACE INTO {schema}.shipments VALUES (?, ?)")
        check_one_of(shared_cluster.execute(f"FROM {schema}.shipments ORDER BY rowid"), ROWS)


def test_macro_in_the_conflict_clause_sees_earlier_rows(shared_cluster):
    with create_schema(shared_cluster) as schema:
        table, macro = f"{schema}.shipments", f"{schema}.next_version()"
        shared_cluster.execute(
            CREATE_TABLE.format(schema),
            f"INSERT INTO {table} SELECT range, 0 FROM range(16)",
            f"CREATE MACRO {macro} AS (SELECT max(version) + 1 FROM {table})",
        )
        execute_rows(
            shared_cluster,
            f"INSERT INTO {table} VALUES (?, ?) ON CONFLICT DO UPDATE SET version = {macro}",
        )
        expected = [(index, index + 1) for index in range(16)]
        check_one_of(shared_cluster.execute(f"FROM {table} ORDER BY id"), expected)


@pytest.mark.parametrize("key", ["PRIMARY KEY (c0, k0)", "UNIQUE (c0, k0)", "UNIQUE (k0)"])
@pytest.mark.parametrize(
    "sql",
    [
        "INSERT OR IGNORE INTO {0} VALUES (?, ?, ?)",
        "INSERT INTO {0} AS stored (c0, k0, rank) VALUES (?, ?, ?)"
        " ON CONFLICT DO UPDATE SET rank = stored.rank + excluded.rank",
        "INSERT INTO {0} VALUES (?, ?, ?)"
        " ON CONFLICT DO UPDATE SET rank = excluded.rank WHERE excluded.rank % 2 = 0",
    ],
)
def test_mixed_rows_match_embedded_duckdb(shared_cluster, table_name, key, sql):
    generator, sql = random.Random(1), sql.format(table_name)
    names = [*"abcdefghijklmnopqrstuvwxyz", *([None] * 3 if key.startswith("UNIQUE") else [])]
    definition = f"CREATE TABLE {table_name} (c0 INTEGER, k0 VARCHAR, rank BIGINT, {key})"
    query = f"FROM {table_name} ORDER BY rowid"
    with (
        duckdb.connect(config=EMBEDDED_CONFIG) as embedded,
        shared_cluster.connect_writer() as connection,
        connection.cursor() as cursor,
    ):
        embedded.execute(definition)
        shared_cluster.execute(definition)
        for _ in range(3):
            rows = [(generator.randrange(4), generator.choice(names), index) for index in range(40)]
            cursor.executemany(sql, rows)
            assert cursor.rowcount == sum(embedded.execute(sql, row).fetchone()[0] for row in rows)
            assert shared_cluster.execute(query) == embedded.execute(query).fetchall()
