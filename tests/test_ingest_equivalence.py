"""An ingest stores what `INSERT INTO t BY NAME FROM batch` stores in embedded DuckDB (I14).

The cases are DuckDB's types, alone and nested, crossed with Arrow sources. A seed groups them into
tables, and picks each table's settings, row count and batch boundaries for every path.
"""

import datetime as dt
import os
import random
from decimal import Decimal

import duckdb
import pyarrow as pa
import pytest
from adbc_driver_manager import Error

from tests.conftest import create_cluster_factory

SEED = int(os.environ.get("PAGELAYER_TEST_SEED", "1"))
COLUMNS_PER_TABLE = 30
STAGING_THRESHOLD_BYTES = 2 << 20
PATHS = ["append", "statement", "deferred", "staged", "executemany"]
SETTINGS = [
    [],
    ["SET TimeZone = 'America/St_Johns'"],
    ["SET TimeZone = 'Asia/Tokyo'", "SET Calendar = 'buddhist'"],
]
# A table with one of these takes the statement path.
UNLISTED_WORDS = ["MAP(", "UNION(", "VARIANT", "BIT", "BIGNUM", "GEOMETRY", "TUPLE("]
NESTINGS = ["[{}, NULL]", "{{'a b': {}}}", "map{{'k': {}}}", "[{{'a': [{}]}}]", "array_value({})"]
CONVERSION_TARGETS = [
    *["BOOLEAN", "TINYINT", "UBIGINT", "HUGEINT", "FLOAT", "DOUBLE", "DECIMAL(12,2)", "VARCHAR"],
    *["DATE", "TIME", "TIMETZ", "TIMESTAMP", "TIMESTAMP_S", "TIMESTAMP_NS", "TIMESTAMPTZ"],
    *["INTERVAL", "JSON", "BLOB", "INTEGER[]", "TIMESTAMPTZ[]", "STRUCT(a DOUBLE)", "VARIANT"],
]
MOMENT = dt.datetime(2027, 3, 14, 2, 30, 15, 987654)
CONVERSION_SOURCES = [
    pa.nulls(2),
    pa.array([True, None, False]),
    pa.array([1, None, 127], pa.uint8()),
    pa.array([-1, None, 2**40]),
    pa.array([0.5, 2.5, None, 1.005, 99.999]),
    pa.array([float("nan"), float("inf")]),
    pa.array([Decimal("1.255"), None, Decimal("-2.500")]),
    pa.array(["1", None, " 20 "]),
    pa.array(["2027-03-14 02:30:15.987654321", None, "2027-07-01 23:00:00+05:45"]),
    pa.array([MOMENT.date(), None]),
    pa.array([MOMENT.time(), None]),
    *(
        pa.array([MOMENT, None, dt.datetime(1969, 12, 31, 23, 59, 59)], pa.timestamp(unit, zone))
        for unit in ["s", "ms", "us", "ns"]
        for zone in [None, "Europe/Paris"]
    ),
    pa.array([90, None, -1], pa.duration("s")),
    pa.array([[1.5, None], None, []]),
    pa.array([[MOMENT], None]),
    pa.array([{"a": 1}, None, {"a": None}]),
]


def connect_embedded(settings=()):
    connection = duckdb.connect(config={"async_threads": 0, "threads": 1})
    for statement in ["SET arrow_lossless_conversion = true", "SET TimeZone = 'UTC'", *settings]:
        connection.execute(statement)
    return connection


def export_expression(embedded, expression):
    relation = embedded.sql(f"SELECT {expression} AS value FROM all_types")
    table = relation.to_arrow_table()
    return str(relation.types[0]), table.field(0), table.column(0).combine_chunks()


def create_cases(generator):
    """Yields (DuckDB type, field, array). The field has the metadata of an extension type."""
    embedded = connect_embedded()
    embedded.execute(
        """CREATE TABLE all_types AS SELECT * EXCLUDE (empty_struct), to_json(int_array) AS json,
            "struct"::VARIANT AS variant FROM test_all_types()"""
    )
    for name in embedded.table("all_types").columns:
        column = f'"{name}"'
        nestings = NESTINGS if name == "variant" else generator.sample(NESTINGS, 1)
        for expression in [column, *(nesting.format(column) for nesting in nestings)]:
            yield export_expression(embedded, expression)
        yield export_expression(embedded, f"map{{1: {column}}}")
        duckdb_type, _, _ = export_expression(embedded, column)
        _, _, texts = export_expression(embedded, f"{column}::VARCHAR")
        texts = texts.cast(generator.choice([pa.string(), pa.large_string()]))
        texts = generator.choice([texts, texts.dictionary_encode()])
        yield duckdb_type, pa.field("value", texts.type), texts
    for array in CONVERSION_SOURCES:
        for duckdb_type in CONVERSION_TARGETS:
            yield duckdb_type, pa.field("value", array.type), array


def create_rows(cases, row_count, generator):
    """Every value of every case appears."""
    fields, arrays = [], []
    for index, (_, field, array) in enumerate(cases):
        offset = generator.randrange(len(array))
        fields.append(field.with_name(f"c{index}"))
        arrays.append(array.take([(offset + row) % len(array) for row in range(row_count)]))
    return pa.Table.from_arrays(arrays, schema=pa.schema(fields))


def define_columns(cases):
    return ", ".join(f"c{index} {case[0]}" for index, case in enumerate(cases))


def insert_embedded(embedded, columns, rows):
    embedded.execute(f"CREATE OR REPLACE TABLE expected ({columns})")
    embedded.register("batch", rows)
    # DuckDB's own casts of zoned nanoseconds to these types ignore the session's zone.
    offset = "to_microseconds(epoch_us({0}::TIMESTAMPTZ::TIMESTAMP) - epoch_us({0}::TIMESTAMPTZ))"
    zoned_casts = {
        "TIMESTAMP_S": f"{{0}}::TIMESTAMP_S + {offset}",
        "TIME WITH TIME ZONE": "{0}::TIMESTAMPTZ",
    }
    target_types = map(str, embedded.table("expected").types)
    expressions = [
        f"{zoned_casts[target].format(name)} AS {name}"
        if str(source) == "TIMESTAMPTZ_NS" and target in zoned_casts
        else name
        for name, source, target in zip(
            rows.column_names, embedded.table("batch").types, target_types, strict=True
        )
    ]
    embedded.execute(f"INSERT INTO expected BY NAME SELECT {', '.join(expressions)} FROM batch")


def read_texts(connection, table):
    connection.execute("SET TimeZone = 'UTC'; SET Calendar = 'gregorian'")
    return connection.sql(f"SELECT try(COLUMNS(*)::VARCHAR) FROM {table}").to_arrow_table()


def write_rows(cluster, path, name, columns, settings, batches):
    if path == "statement":
        columns += ", CHECK (true)"
    cluster.execute(f"CREATE TABLE {name} ({columns})")
    with cluster.connect_writer() as connection, connection.cursor() as cursor:
        for statement in settings:
            cursor.execute(statement)
        stream = pa.RecordBatchReader.from_batches(batches[0].schema, batches)
        if path == "executemany":
            markers = ", ".join("?" * len(stream.schema))
            cursor.executemany(f"INSERT INTO {name} VALUES ({markers})", stream)
        elif path == "deferred":
            connection.adbc_connection.set_autocommit(False)
            cursor.adbc_ingest(name, stream, mode="append")
            connection.adbc_connection.commit()
        else:
            cursor.adbc_ingest(name, stream, mode="append")


def get_metric(cluster, name):
    return cluster.sum_metric(f"pagelayer_gateway_{name}_total", cluster.get_active_gateway())


@pytest.fixture(scope="module")
def staging_cluster():
    with create_cluster_factory() as start:
        yield start(f"--gateway-arg=--staging-threshold={STAGING_THRESHOLD_BYTES}B")


@pytest.fixture(scope="module")
def classified_cases():
    """The cases that embedded DuckDB accepts, and those that it refuses."""
    generator, embedded = random.Random(SEED), connect_embedded()
    valid_cases, invalid_cases = [], []
    for case in create_cases(generator):
        try:
            rows = create_rows([case], len(case[2]), generator)
            insert_embedded(embedded, define_columns([case]), rows)
            valid_cases.append(case)
        except duckdb.Error as error:
            # DuckDB imports the keys of a dictionary in a fixed-size list; the gateway, its values.
            if "INT -> ENUM" not in str(error):
                invalid_cases.append(case)
    return valid_cases, invalid_cases


def is_listed(case):
    """Whether the case must stay on the append path."""
    duckdb_type, _, array = case
    return not (
        any(word in duckdb_type for word in UNLISTED_WORDS)
        or ("INTERVAL" in duckdb_type and duckdb_type != "INTERVAL")
        or ("[3]" in duckdb_type and "[]" in duckdb_type)
        or (duckdb_type == "INTERVAL" and "string" in str(array.type))
    )


@pytest.mark.parametrize("path", PATHS)
def test_valid_rows_equal_embedded_duckdb(staging_cluster, classified_cases, path):
    generator = random.Random(f"{SEED} {path}")
    tables = []
    for has_listed_types in [True, False]:
        cases = [case for case in classified_cases[0] if is_listed(case) == has_listed_types]
        generator.shuffle(cases)
        for start in range(0, len(cases), COLUMNS_PER_TABLE):
            tables.append((has_listed_types, cases[start : start + COLUMNS_PER_TABLE]))
    expected_tables = {}
    for index, (has_listed_types, cases) in enumerate(tables):
        name, columns = f"{path}_{index}", define_columns(cases)
        settings, row_count = generator.choice(SETTINGS), generator.choice([5, 40, 2100])
        if path == "executemany" and row_count == 2100:
            row_count = 200
        rows = create_rows(cases, row_count, generator)
        if path == "staged":
            padding = "x" * (STAGING_THRESHOLD_BYTES // row_count + 1)
            rows = rows.append_column("padding", pa.repeat(padding, row_count))
            columns += ", padding VARCHAR"
        split = generator.choice([row_count, generator.randrange(1, row_count)])
        # The driver cannot encode a slice of every type.
        parts = [rows.take(list(part)) for part in (range(split), range(split, row_count)) if part]
        batches = [batch for part in parts for batch in part.to_batches()]
        embedded = connect_embedded(settings)
        try:
            insert_embedded(embedded, columns, rows)
        except duckdb.ConversionException:
            # An extreme value is out of range under these settings.
            with pytest.raises(Error):
                write_rows(staging_cluster, path, f"{name}_refused", columns, settings, batches)
            embedded, settings = connect_embedded(), []
            insert_embedded(embedded, columns, rows)
        metric_name = "staged_loads" if path == "staged" else "appended_rows"
        previous_count = get_metric(staging_cluster, metric_name)
        write_rows(staging_cluster, path, name, columns, settings, batches)
        count = get_metric(staging_cluster, metric_name) - previous_count
        if path == "staged":
            assert count == 1, columns
        elif has_listed_types and rows.nbytes < STAGING_THRESHOLD_BYTES // 2:
            is_appended = path in ["append", "deferred"] or (path == "executemany" and not settings)
            assert count == row_count * is_appended, columns
        expected_tables[name] = (cases, settings, read_texts(embedded, "expected"))
    differences = []
    with staging_cluster.connect_reader(staging_cluster.seal()) as reader:
        for name, (cases, settings, expected) in expected_tables.items():
            actual = read_texts(reader, name)
            for (duckdb_type, field, _), left, right in zip(cases, actual, expected, strict=False):
                if not left.cast(pa.string()).equals(right.cast(pa.string())):
                    values = [column.to_pylist()[:5] for column in (left, right)]
                    differences.append(f"{field.type} as {duckdb_type} {settings}: {values}"[:600])
    assert not differences, "\n".join(differences)


@pytest.mark.parametrize("path", ["append", "statement", "deferred", "executemany"])
def test_rows_that_embedded_duckdb_refuses_are_refused(staging_cluster, classified_cases, path):
    generator = random.Random(f"{SEED} {path}")
    gateway = staging_cluster.get_active_gateway()
    for index, case in enumerate(generator.sample(classified_cases[1], 15)):
        name = f"invalid_{path}_{index}"
        batches = create_rows([case], generator.choice([5, 40]), generator).to_batches()
        with pytest.raises(Error, match="InvalidArgument"):
            write_rows(staging_cluster, path, name, define_columns([case]), [], batches)
            pytest.fail(f"{case[1].type} as {case[0]} was stored")
        assert staging_cluster.execute(f"FROM {name}") == []
    assert staging_cluster.get_active_gateway() == gateway
