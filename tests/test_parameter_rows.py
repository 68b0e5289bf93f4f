"""Many parameter rows give the result that they have one by one, although they run in bulk."""

import random

import duckdb
import pytest
from adbc_driver_manager import Error

KEYED = "id INTEGER PRIMARY KEY, name VARCHAR, total BIGINT"
VALUES = "VALUES (?, ?, ?)"
ADD = "DO UPDATE SET total = total * 3 % 1009 + excluded.total"


@pytest.mark.parametrize(
    ("columns", "statement"),
    [
        ("id INTEGER, name VARCHAR, total BIGINT", f"INSERT INTO {{}} {VALUES};"),
        (KEYED, f"INSERT OR REPLACE INTO {{}} {VALUES}"),
        (KEYED, "INSERT OR IGNORE INTO {} VALUES ($1, $2, $3)"),
        (KEYED, "INSERT OR REPLACE INTO {} VALUES ($3, $2, $1)"),
        (KEYED, f'INSERT INTO {{}} (total, name, "ID") {VALUES} ON CONFLICT (id) {ADD} -- end'),
        (KEYED, f"INSERT INTO {{}} {VALUES} ON CONFLICT {ADD} WHERE name <> excluded.name"),
        (KEYED, f"INSERT INTO {{}} {VALUES} ON CONFLICT {ADD}, id = excluded.id"),
        (
            "id INTEGER, name VARCHAR, total BIGINT, UNIQUE (name, id)",
            f"INSERT INTO {{}} {VALUES} ON CONFLICT {ADD}",
        ),
        (
            "id INTEGER, name VARCHAR COLLATE NOCASE UNIQUE, total BIGINT",
            f"INSERT INTO {{}} {VALUES} ON CONFLICT {ADD}",
        ),
        (
            "id INTEGER UNIQUE, name VARCHAR, total BIGINT UNIQUE",
            f"INSERT OR IGNORE INTO {{}} {VALUES}",
        ),
    ],
    ids=range(10),
)
def test_result_equals_embedded_duckdb(shared_cluster, table_name, columns, statement):
    generator = random.Random(1)
    # Each id has two spellings, which are equal only after the cast.
    rows = [
        (
            f"{generator.randrange(12):{generator.choice(['', '03'])}}",
            generator.choice(["a", "A", None]),
            generator.randrange(30),
        )
        for _ in range(60)
    ]
    results = []
    with (
        shared_cluster.connect_writer() as connection,
        connection.cursor() as gateway,
        duckdb.connect() as embedded,
    ):
        for cursor in [gateway, embedded]:
            cursor.execute(f"CREATE TABLE {table_name} ({columns})")
            cursor.executemany(statement.format(table_name), rows)
            cursor.execute(f"FROM {table_name} ORDER BY ALL")
            results.append(cursor.fetchall())
    assert results[0] == results[1]


def test_bad_row_fails_all_rows(shared_cluster, table_name):
    shared_cluster.execute(f"CREATE TABLE {table_name} ({KEYED} CHECK (total < 99))")
    with shared_cluster.connect_writer() as connection, connection.cursor() as cursor:
        with pytest.raises(Error, match="CHECK"):
            cursor.executemany(
                f"INSERT OR REPLACE INTO {table_name} {VALUES}",
                [(index % 50, "a", index) for index in range(100)],
            )
        cursor.executemany(
            f"INSERT OR REPLACE INTO {table_name} {VALUES}",
            [(index // 2, "a", 1) for index in range(100_000)],
        )
        assert cursor.rowcount == 100_000
    assert shared_cluster.execute(f"SELECT count(*), max(total) FROM {table_name}") == [(50_000, 1)]
