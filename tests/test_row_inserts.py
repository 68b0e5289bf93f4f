"""A plain `INSERT ... VALUES` takes the append path, and stores what DuckDB's INSERT stores."""

import random

import duckdb
import pyarrow as pa
import pytest
from adbc_driver_manager import Error

from tests.test_ingest_equivalence import (
    CONVERSION_SOURCES,
    CONVERSION_TARGETS,
    connect_embedded,
    get_metric,
)

TYPES = [*CONVERSION_TARGETS, "INTEGER", "DECIMAL(38,20)", "UUID", "ENUM('a', '1')", "TIME_NS"]
LITERALS = [
    *["NULL", "true", "FALSE", "0", "-0", "1", "007", "-128", "128", "2147483648", "-2147483648"],
    *["16777217", "9007199254740993", "999999999999999999", "-9223372036854775808", "1_000"],
    *["0.5", "-0.5", "2.5", "-0.0", "00.50", ".5", "5.", "1.005", "0.1", "16777217.5", "1e3"],
    *["123456789012345.678", "0.12345678901234567", "1.2345678901234567890123", "0x10", "+1"],
    *["''", "'a'", "'1'", "' 20 '", "'1.5'", "'it''s'", "'ü\\x00'", "'\\x41'", "$$a'b$$", "e'\\n'"],
    *["'NULL'", "'[1, 2]'", "'{\"a\": 1}'", "'{a: 1}'", "'2027-03-14 02:30:15.987654321'"],
    *["'2027-07-01 23:00:00+05:45'", "'12:34:56.789'", "'infinity'", "'nan'", "'3 days'"],
    *["'3000000 hours'", "'a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11'", "'a'\n'b'", "'a\u00a0b'"],
]


def try_statement(cursor, sql, parameters=None):
    """Returns whether it succeeded."""
    try:
        cursor.execute(sql, parameters)
    except (Error, duckdb.Error):
        return False
    return True


def read_texts(cursor, table):
    cursor.execute(f"SELECT try(COLUMNS(*)::VARCHAR) FROM {table}")
    return cursor.fetchall()


@pytest.fixture
def cursor(shared_cluster):
    with shared_cluster.connect_writer() as connection, connection.cursor() as cursor:
        yield cursor


def test_literals_equal_embedded_duckdb(shared_cluster, cursor, table_name):
    embedded, appended_count = connect_embedded(), get_metric(shared_cluster, "appended_rows")
    for column_type in TYPES:
        for target in [cursor, embedded]:
            target.execute(f"CREATE OR REPLACE TABLE {table_name} (id INT, value {column_type})")
        for index, literal in enumerate(LITERALS):
            sql = f"INSERT INTO {table_name} VALUES ({index}, {literal})"
            assert try_statement(cursor, sql) == try_statement(embedded, sql), (column_type, sql)
        assert read_texts(cursor, table_name) == read_texts(embedded, table_name), column_type
    assert get_metric(shared_cluster, "appended_rows") > appended_count + 300


def test_decimal_literals_round_to_doubles_as_in_duckdb(cursor, table_name):
    generator, embedded = random.Random(1), connect_embedded()
    literals = []
    for digit_count in range(2, 19):
        for scale in range(1, digit_count):
            digits = "".join(generator.choices("0123456789", k=digit_count))
            literals.append(f"{generator.choice(['', '-'])}{digits[:-scale]}.{digits[-scale:]}")
    columns = ", ".join(f"c{index} DOUBLE" for index in range(10))
    for target in [cursor, embedded]:
        target.execute(f"CREATE TABLE {table_name} ({columns})")
        for start in range(len(literals) - 10):
            row = ", ".join(literals[start : start + 10])
            target.execute(f"INSERT INTO {table_name} VALUES ({row})")
    assert read_texts(cursor, table_name) == read_texts(embedded, table_name)


def test_parameters_equal_the_statement_path(shared_cluster, cursor, table_name):
    appended_count = get_metric(shared_cluster, "appended_rows")
    tables = {table_name: "", f"{table_name}_checked": ", CHECK (true)"}
    for column_type in TYPES:
        results = []
        for table, constraint in tables.items():
            cursor.execute(f"CREATE OR REPLACE TABLE {table} (value {column_type}{constraint})")
            sql = f"INSERT INTO {table} VALUES (?)"
            rows = (pa.record_batch([values[:1]], ["0"]) for values in CONVERSION_SOURCES)
            outcomes = [try_statement(cursor, sql, row) for row in rows]
            results.append((outcomes, read_texts(cursor, table)))
        assert results[0] == results[1], column_type
    assert get_metric(shared_cluster, "appended_rows") > appended_count + 100


@pytest.mark.parametrize(
    "clauses, parameters, is_append",
    [
        ("VALUES (1, 'x', 2);", None, True),
        ('("B", a) VALUES (/* b */ 1, 2)', None, True),
        ("(a) VALUES (?)", (1,), True),
        ("VALUES ($1, $2, $3)", (1, "x", None), True),
        ("VALUES ($3, $2, $1)", (1, "x", 3), False),
        ("VALUES (?, 'x', 2)", (1,), False),
        ("VALUES (1, DEFAULT, 2)", None, False),
        ("VALUES (1, 'x', 2), (3, 'y', 4)", None, False),
        ("VALUES (1, 'x', 2) RETURNING a", None, False),
        ("VALUES (1, 'x', 2) LIMIT 0", None, False),
        ("VALUES (1, 'x')", None, False),
        ("VALUES (1, 'x', 2, 3)", None, False),
        ("VALUES (?, ?)", (1, "x"), False),
        ("VALUES (?, ?, ?)", (1, "x"), False),
        ("VALUES (NULL, 'x', 2)", None, False),
        ("VALUES ('x', 'x', 2)", None, False),
        ("(b) VALUES ('x')", None, False),
        ("(a, A) VALUES (1, 2)", None, False),
        ("(a, b) VALUES (1)", None, False),
        ("(a, missing) VALUES (1, 2)", None, False),
    ],
)
def test_forms_equal_embedded_duckdb(shared_cluster, cursor, clauses, parameters, is_append):
    appended_count, results = get_metric(shared_cluster, "appended_rows"), []
    for target in [cursor, connect_embedded()]:
        target.execute("CREATE OR REPLACE TABLE forms (a INT NOT NULL, b TEXT DEFAULT 'b', c INT)")
        has_succeeded = try_statement(target, f"INSERT INTO main.Forms {clauses}", parameters)
        results.append((has_succeeded, read_texts(target, "forms")))
    assert results[0] == results[1]
    assert get_metric(shared_cluster, "appended_rows") == appended_count + is_append


def test_qualified_string_is_no_table_name(cursor, table_name):
    for target in [cursor, connect_embedded()]:
        target.execute(f"CREATE TABLE {table_name} (a INT)")
        assert not try_statement(target, f"INSERT INTO main.'{table_name}' VALUES (1)")


def test_a_repeated_statement_follows_the_table_and_the_session(cursor, table_name):
    insert = f"INSERT INTO {table_name} VALUES (1, 2)"
    with pytest.raises(Error, match="Catalog Error"):
        cursor.execute(insert)
    for definition in ["TABLE {} (a INT, b INT)", "TABLE {} (b INT, a INT)"]:
        cursor.execute("CREATE OR REPLACE " + definition.format(table_name))
        cursor.execute(insert)
        assert cursor.rowcount == 1
        assert read_texts(cursor, table_name) == [("1", "2")]
    cursor.execute(f"CREATE TEMP TABLE {table_name} (a INT, b INT)")
    cursor.execute(insert)
    assert read_texts(cursor, f"temp.{table_name}") == [("1", "2")]
    assert read_texts(cursor, f"freight.main.{table_name}") == [("1", "2")]


def test_an_error_while_preparing_fails_the_transaction(shared_cluster, table_name):
    shared_cluster.execute(f"CREATE TABLE {table_name} (a INT)")
    with shared_cluster.connect_writer(False) as connection, connection.cursor() as cursor:
        cursor.execute(f"INSERT INTO {table_name} VALUES (1)")
        assert not try_statement(cursor, f"INSERT INTO {table_name} VALUES (1, 2)")
        with pytest.raises(Error, match="the transaction has failed"):
            connection.commit()
    assert shared_cluster.execute(f"FROM {table_name}") == []
