"""A load stores each value exactly or refuses it, in every format and at every depth."""

import csv
import io
import random
from datetime import date, datetime
from decimal import Decimal

import duckdb
import pyarrow as pa
import pyarrow.compute as pc
import pytest

from tests.regressions.load_support import Loader, Refusal, encode_arrow, encode_parquet


@pytest.fixture
def loader(shared_cluster, tmp_path):
    return Loader(shared_cluster, tmp_path)


# Each value has a type that holds it, and the column types that do or do not hold it too.
VALUES = [
    (
        "2.5",
        "DOUBLE",
        ["DECIMAL(9, 2)", "FLOAT"],
        ["INTEGER", "HUGEINT", "DECIMAL(9, 0)", "BOOLEAN"],
    ),
    ("2.375", "DECIMAL(9, 3)", ["DOUBLE", "DECIMAL(38, 9)"], ["DECIMAL(9, 2)", "BIGINT"]),
    ("2.0", "DOUBLE", ["TINYINT", "DECIMAL(4, 1)"], ["BOOLEAN"]),
    ("300", "INTEGER", ["SMALLINT", "FLOAT", "DECIMAL(5, 2)"], ["TINYINT", "BOOLEAN"]),
    ("16777217.0", "DOUBLE", ["INTEGER", "DECIMAL(18, 3)"], ["FLOAT"]),
    ("9007199254740993", "BIGINT", ["HUGEINT", "DECIMAL(20, 0)"], ["DOUBLE", "FLOAT"]),
    ("9007199254740993.0", "DECIMAL(20, 1)", ["BIGINT"], ["DOUBLE"]),
    ("12345678901234567.89", "DECIMAL(20, 2)", ["DECIMAL(30, 4)"], ["BIGINT", "DECIMAL(20, 1)"]),
    ("1e-300", "DOUBLE", ["DOUBLE"], ["FLOAT", "DECIMAL(38, 20)", "INTEGER"]),
    ("2027-01-08", "DATE", ["TIMESTAMP", "TIMESTAMP_S", "TIMESTAMPTZ"], ["TIME"]),
    ("2027-01-08 00:00:00", "TIMESTAMP", ["DATE", "TIMESTAMP_S"], ["TIME"]),
    (
        "2027-01-08 10:30:00.123456",
        "TIMESTAMP",
        ["TIMESTAMP_NS", "TIMESTAMPTZ"],
        ["DATE", "TIMESTAMP_MS"],
    ),
    (
        "2027-01-08 10:30:00.123456789",
        "TIMESTAMP_NS",
        ["TIMESTAMP_NS"],
        ["TIMESTAMP", "TIMESTAMP_S"],
    ),
    ("2027-01-08 10:30:00+02:00", "VARCHAR", ["TIMESTAMPTZ"], ["TIMESTAMP", "DATE"]),
    ("2.5", "VARCHAR", ["DOUBLE"], ["INTEGER"]),
]
# The templates of a type, an SQL value, a JSON value, and the expression that takes it apart.
CONTAINERS = [
    ("{}[]", "[NULL, {}]", "[null, {}]", "({})[2]"),
    ("{}[1]", "[{}]", "[{}]", "({})[1]"),
    (
        'STRUCT(VARIANT_ID VARCHAR, "a, b" {})',
        "{{'VARIANT_ID': 'x', 'a, b': {}}}",
        '{{"VARIANT_ID": "x", "a, b": {}}}',
        "({})['a, b']",
    ),
    ("MAP(VARCHAR, {})", "MAP {{'k': {}}}", '{{"k": {}}}', "({})['k']"),
]


def encode_value(connection, file_format, sql_value, json_value):
    if file_format == "json":
        return f'{{"v": {json_value}}}'
    if file_format == "csv":
        output = io.StringIO()
        [(text,)] = connection.sql(f"SELECT ({sql_value})::VARCHAR").fetchall()
        csv.writer(output).writerows([["id", "v"], [1, text]])
        return output.getvalue()
    table = connection.sql(f"SELECT {sql_value} AS v").to_arrow_table()
    return encode_parquet(table) if file_format == "parquet" else encode_arrow(table)


@pytest.mark.parametrize("file_format", ["parquet", "arrow", "json", "csv"])
def test_generated_pairs_of_types_are_exact_or_refused(loader, file_format):
    generator = random.Random(file_format)
    failures = []
    with duckdb.connect(config={"threads": 1, "async_threads": 0}) as connection:
        for text, source_type, exact_types, lossy_types in VALUES:
            for leaf_type in exact_types + lossy_types:
                column_type, sql_value, leaf = leaf_type, f"'{text}'::{source_type}", "{}"
                json_value = f'"{text}"' if text.startswith("2027") else text
                for container in generator.choices(CONTAINERS, k=generator.randrange(4)):
                    parts = zip(container, [column_type, sql_value, json_value], strict=False)
                    column_type, sql_value, json_value = (form.format(part) for form, part in parts)
                    leaf = leaf.format(container[3])
                loader.create_table(f"id INTEGER, v {column_type}")
                contents = encode_value(connection, file_format, sql_value, json_value)
                body = contents.encode() if isinstance(contents, str) else contents
                status, reply = loader.post(body, "application/octet-stream")
                # The comparison casts both sides to a type that holds them.
                is_equal = f"{leaf.format('v')} = '{text}'::{source_type}"
                if source_type == "VARCHAR":
                    is_equal = f"{leaf.format('v')} = '{text}'::{leaf_type}"
                expected = (200, [("true",)]) if leaf_type in exact_types else (400, [])
                if (status, loader.get_rows(is_equal if status == 200 else "id")) != expected:
                    failures.append((sql_value, column_type, reply))
    assert not failures


@pytest.mark.parametrize(
    ("column_type", "array"),
    [
        ("INTEGER", pc.run_end_encode(pa.array([1.5, 1.5]))),
        ("INTEGER", pa.array([1.5]).dictionary_encode()),
        ("INTEGER[]", pa.array([[1.5]], pa.list_view(pa.float64()))),
        ("INTEGER[]", pa.array(["[1.5]"])),
        ("INTEGER", pa.array(["1_000.5"])),
        ("INTEGER[]", pa.array(["[1.5]"], pa.json_())),
        ("STRUCT(a INTEGER)", pa.array([{"a": 1, "dock": 4}])),
        ("MAP(VARCHAR, INTEGER)", pa.array([{"a": 1.5}])),
        ("MAP(INTEGER, INTEGER)", pa.array([[(1.5, 1)]], pa.map_(pa.float64(), pa.int8()))),
        ("TUPLE(INTEGER, DATE)", pa.array([{"a": 1, "b": datetime(2027, 1, 8, 10)}])),
        ("DATE", pa.array([1000], pa.int64()).view(pa.date64())),
        ("INTERVAL", pa.array([1], pa.duration("ns"))),
    ],
)
def test_other_arrow_encodings_are_checked(loader, column_type, array):
    loader.check(
        f"v {column_type}", encode_arrow(pa.table({"v": array})), Refusal("row 1: the value")
    )


@pytest.mark.parametrize(
    ("column_type", "array", "expected"),
    [
        ("FLOAT", pa.array([0.1]), "0.1"),
        ("DOUBLE", pa.array([Decimal("1.25")], pa.decimal256(40, 2)), "1.25"),
        ("UNION(a BIGINT, b VARCHAR)", pa.array([1], pa.int32()), "1"),
        ("DOUBLE", pa.array([Decimal("0.1234567890123456789")]), "0.12345678901234568"),
        ("DECIMAL(9, 2)", pa.array([0.1 + 0.2]), "0.30"),
        ("STRUCT(a INTEGER)", pa.array([{"a": 1, "dock": None}]), "{'a': 1}"),
        ("VARCHAR", pa.array([date(2027, 1, 8)]), "2027-01-08"),
        (
            "JSON",
            pa.array([{"a": [1.5], "b": date(2027, 1, 8), "c": "x"}]),
            '{"a":[1.5],"b":"2027-01-08","c":"x"}',
        ),
    ],
)
def test_conversions_that_keep_a_value_are_accepted(loader, column_type, array, expected):
    loader.check(f"v {column_type}", encode_parquet(pa.table({"v": array})), [(expected,)])


def test_a_parquet_decimal_that_duckdb_reads_as_a_double_is_refused(loader):
    array = pa.array([Decimal("12345678901234567.89")], pa.decimal256(40, 2))
    loader.check("v DECIMAL(20, 2)", encode_parquet(pa.table({"v": array})), Refusal("above 38"))
    loader.check("v DOUBLE", encode_parquet(pa.table({"v": array})), Refusal("above 38"))


@pytest.mark.parametrize(
    ("column_type", "value", "expected"),
    [
        (
            "VARCHAR",
            '{"a": 1.10, "b": [12345678901234567.89]}',
            '{"a":1.10,"b":[12345678901234567.89]}',
        ),
        ("JSON", '{"a": 1.10, "b": "\\u00f6\\"]"}', '{"a":1.10,"b":"ö\\"]"}'),
        ("VARCHAR", "12345678901234567.890", "12345678901234567.890"),
        ("STRUCT(a VARCHAR, b JSON)", '{"a": 1.10, "b": 2.50}', "{'a': 1.10, 'b': 2.50}"),
        (
            "STRUCT(a DECIMAL(20, 2), b JSON)",
            '{"a": 12345678901234567.89}',
            "{'a': 12345678901234567.89, 'b': NULL}",
        ),
        ("INTEGER", "1.2e3", "1200"),
        ("TUPLE(INTEGER, VARCHAR)", "[2.0, 1.10]", "(2, 1.10)"),
        ("STRUCT(a INTEGER, b UNION(c INTEGER))", '{"a": 1, "b": {"c": 2}}', "{'a': 1, 'b': 2}"),
        ("VARIANT", '{"a": [1, "x"]}', "{'a': [1, x]}"),
    ],
)
def test_json_numbers_keep_their_digits(loader, column_type, value, expected):
    loader.check(f"v {column_type}", f'{{"v": {value}}}', [(expected,)])


@pytest.mark.parametrize(
    ("column_type", "value"),
    [
        ("INTEGER", "1.234"),
        ("TUPLE(INTEGER, INTEGER)", "[2.5, 1]"),
        ("STRUCT(a INTEGER, b UNION(c INTEGER))", '{"a": 2.5, "b": {"c": 2}}'),
        ("STRUCT(b UNION(c INTEGER))", '{"b": {"c": 2.5}}'),
    ],
)
def test_json_fractions_are_refused_for_integers(loader, column_type, value):
    refusal = Refusal("is not an exact integer")
    loader.check(f"v {column_type}", f'{{"v": {value}}}', refusal, "--decimal", "comma")


@pytest.mark.parametrize(
    "text", ["v\n9007199254740993.0\n1.050\n", '{"v": 9007199254740993.0}\n{"v": 1.050}']
)
def test_a_new_column_keeps_an_integer_that_no_double_holds(loader, text):
    loader.check(None, text, [("9007199254740993.0",), ("1.050",)])
