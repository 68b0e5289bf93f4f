"""Proves that DuckDB replays the WAL entries that crates/engine/src/writer/replay.rs lists (I13).

Embedded DuckDB runs generated transactions of those kinds, and a new process replays its WAL.
"""

import json
import random

import duckdb

from harness.tools import run_python

CONFIG = {
    "async_threads": 0,
    "threads": 1,
    "checkpoint_threshold": "1TB",
    "autoinstall_known_extensions": False,
}
PROGRAM_COUNT = 40
SETUP = """
    PRAGMA disable_checkpoint_on_shutdown;
    CREATE TYPE level AS ENUM ('low', 'high'); CREATE SEQUENCE numbers;
    CREATE TABLE t0 (a INT, b VARCHAR, c INT);
    CREATE TABLE t1 (a INT PRIMARY KEY, b VARCHAR, c INT);
    CREATE TABLE t2 (a INT, b VARCHAR, c INT DEFAULT nextval('numbers'));
    INSERT INTO t0 SELECT range, if(range % 3 = 0, NULL, 'text'), range FROM range(20);
    INSERT INTO t1 FROM t0; INSERT INTO t2 FROM t0; CHECKPOINT
"""


def generate_statement(generator):
    table, other = (f"t{generator.randrange(5)}" for _ in range(2))
    column, other_column = (generator.choice("bcd") for _ in range(2))
    number = generator.randrange(100)
    view = f"v{number % 2}"
    macro = generator.choice(["m0", "m0", "s0.m0", "histogram", table])
    parameter = generator.choice(["x", "x := [1.5]", "x, y := 'low'::level"])
    row_count = 130_000 if number < 5 else 3
    first_key = generator.randrange(10**9)
    return generator.choice(
        [
            f"INSERT INTO {table} (a) SELECT range + {first_key} FROM range({row_count})",
            f"INSERT INTO {table} (a) SELECT {number}",
            f"INSERT OR REPLACE INTO {table} (a, b) VALUES ({number % 25}, '{number}')",
            f"UPDATE {table} SET {column} = nullif({number % 3}, 0) WHERE a % 2 = {number % 2}",
            f"UPDATE {table} SET a = a + 1000 WHERE a % 5 = {number % 5}",
            f"MERGE INTO {table} USING (SELECT {number % 25} AS a) USING (a)"
            " WHEN MATCHED THEN UPDATE SET c = 7 WHEN NOT MATCHED THEN INSERT BY NAME",
            f"DELETE FROM {table} WHERE a % 4 = {number % 4}",
            f"CREATE OR REPLACE TABLE {table} AS FROM {other} LIMIT 30",
            f"CREATE TABLE {table} (a INT PRIMARY KEY, b VARCHAR, c INT DEFAULT 3 CHECK (c >= 0))",
            f"DROP TABLE IF EXISTS {table} CASCADE",
            f"ALTER TABLE {table} RENAME TO {other}",
            f"ALTER TABLE {table} ADD COLUMN {column} {generator.choice(['INT', 'level'])}",
            f"ALTER TABLE {table} DROP COLUMN {column}",
            f"ALTER TABLE {table} RENAME COLUMN {column} TO {other_column}",
            f"ALTER TABLE {table} ALTER {column} {generator.choice(['SET', 'DROP'])} NOT NULL",
            f"COMMENT ON TABLE {table} IS '{number}'",
            f"COMMENT ON COLUMN {table}.a IS '{number}'",
            f"CREATE OR REPLACE VIEW {view} AS FROM {table}",
            f"ALTER VIEW {view} RENAME TO v{1 - number % 2}",
            f"DROP VIEW IF EXISTS {view} CASCADE",
            f"COMMENT ON VIEW {view} IS '{number}'",
            f"CREATE OR REPLACE MACRO {macro}({parameter}) AS TABLE SELECT x, {number}",
            f"CREATE MACRO IF NOT EXISTS {macro}() AS TABLE (FROM {table}),"
            " (x) AS TABLE (FROM range(x))",
            f"CREATE SCHEMA IF NOT EXISTS s{number % 3}",
            f"ANALYZE {table}",
        ]
    )


def commit_valid_statements(connection, statements):
    """Commits `statements` as one transaction, without those that fail. Returns their count."""
    while statements:
        connection.execute("BEGIN")
        remaining = [*statements, "COMMIT"]
        try:
            while remaining:
                connection.execute(remaining[0])
                remaining.pop(0)
            break
        except (duckdb.InternalException, duckdb.FatalException):
            raise
        except duckdb.Error:
            if len(remaining) > 1:
                connection.execute("ROLLBACK")
            del statements[-max(len(remaining) - 1, 1)]
    return len(statements)


def describe_database(connection):
    """Row ids count too, since later WAL entries name them."""
    queries = [
        "SELECT table_name, sql, comment FROM duckdb_tables()",
        "SELECT view_name, sql, comment FROM duckdb_views() WHERE NOT internal",
        "SELECT table_name, column_name, comment FROM duckdb_columns() WHERE comment NOT NULL",
        "SELECT schema_name, function_name, parameters, parameter_types, macro_definition"
        " FROM duckdb_functions() WHERE NOT internal",
        "SELECT schema_name FROM duckdb_schemas() WHERE NOT internal",
    ]
    for (table,) in connection.execute("SHOW TABLES").fetchall():
        if table.startswith("t"):
            queries.append(f"SELECT count(*), sum(hash(rowid, {table})) FROM {table}")
            queries.append(f"FROM {table} WHERE a = 1")
    return repr([connection.execute(f"{query} ORDER BY ALL").fetchall() for query in queries])


def test_listed_kinds_replay_exactly_in_a_new_process(tmp_path):
    expected, statement_count = {}, 0
    for seed in range(PROGRAM_COUNT):
        generator, path = random.Random(seed), str(tmp_path / f"seed{seed}.duckdb")
        with duckdb.connect(path, config=CONFIG) as connection:
            connection.execute(SETUP)
            for length in generator.choices([1, 3, 8, 14], k=5):
                statements = [generate_statement(generator) for _ in range(length)]
                statement_count += commit_valid_statements(connection, statements)
            expected[path] = describe_database(connection)
    assert statement_count > 10 * PROGRAM_COUNT
    assert len(list(tmp_path.glob("*.wal"))) > 0.9 * PROGRAM_COUNT

    source = """
import json, sys, duckdb
from tests.test_wal_replay import CONFIG, describe_database
print(json.dumps({path: describe_database(duckdb.connect(path, config=CONFIG)) for path in sys.argv[1:]}))
"""  # noqa: E501
    assert json.loads(run_python(source, *expected)) == expected


def test_update_from_null_on_an_indexed_table_does_not_replay(tmp_path):
    """Once this fails, DuckDB has fixed its replay, and such updates can join the list."""
    path = str(tmp_path / "notes.duckdb")
    with duckdb.connect(path, config=CONFIG) as connection:
        connection.execute(
            """PRAGMA disable_checkpoint_on_shutdown;
            CREATE TABLE notes (id INT, note TEXT); CREATE INDEX by_id ON notes (id);
            INSERT INTO notes VALUES (1, 'a'), (2, 'b'), (3, NULL); CHECKPOINT;
            INSERT INTO notes VALUES (4, 'c'); UPDATE notes SET note = 'x'"""
        )
    with duckdb.connect(path, config=CONFIG) as connection:
        assert connection.execute("SELECT note FROM notes WHERE id = 3").fetchall() == [(None,)]
