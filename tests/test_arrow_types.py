"""Every Arrow type that DuckDB can store arrives exactly, through the stock ADBC driver."""

import datetime as dt
import uuid
from decimal import Decimal

import adbc_driver_flightsql.dbapi as flight_sql
import pyarrow as pa
import pytest

LONG_TEXT = "longer than the twelve bytes of a view, with é and \0"
NANOSECONDS = 1_799_393_415_123_456_789


def create_dictionary(values, index_type):
    return pa.array(values).dictionary_encode().cast(pa.dictionary(index_type, pa.string()))


def create_union(is_dense):
    type_ids = pa.array([0, 1, 0], pa.int8())
    if is_dense:
        children = [pa.array([1, 3]), pa.array(["b"])]
        offsets = pa.array([0, 0, 1], pa.int32())
        return pa.UnionArray.from_dense(type_ids, offsets, children, ["number", "text"])
    children = [pa.array([1, None, 3]), pa.array([None, "b", None])]
    return pa.UnionArray.from_sparse(type_ids, children, ["number", "text"])


def create_cases():
    """Yields (array of 3 values, DuckDB type, the values as DuckDB prints them)."""
    for bit_count, name in [(8, "TINYINT"), (16, "SMALLINT"), (32, "INTEGER"), (64, "BIGINT")]:
        for prefix, values in [
            ("", [-(2 ** (bit_count - 1)), None, 2 ** (bit_count - 1) - 1]),
            ("u", [0, None, 2**bit_count - 1]),
        ]:
            array = pa.array(values, f"{prefix}int{bit_count}")
            yield array, prefix.upper() + name, [str(values[0]), None, str(values[2])]
    yield pa.array([True, None, False]), "BOOLEAN", ["true", None, "false"]
    for arrow_type, name in [("float16", "FLOAT"), ("float32", "FLOAT"), ("float64", "DOUBLE")]:
        array = pa.array([0.5, float("nan"), float("-inf")]).cast(arrow_type)
        yield array, name, ["0.5", "nan", "-inf"]

    texts = ["", None, LONG_TEXT]
    for arrow_type in [pa.string(), pa.large_string(), pa.string_view()]:
        yield pa.array(texts, arrow_type), "VARCHAR", texts
    for index_type in [pa.int8(), pa.uint16(), pa.int64()]:
        yield create_dictionary(texts, index_type), "VARCHAR", texts
    yield pa.DictionaryArray.from_arrays([1, 0, 1], [None, 7]), "BIGINT", ["7", None, "7"]
    yield pa.RunEndEncodedArray.from_arrays([2, 3], ["a", None]), "VARCHAR", ["a", "a", None]
    for arrow_type in [pa.binary(), pa.large_binary(), pa.binary_view(), pa.binary(2)]:
        yield pa.array([b"\0\xff", None, b"ab"], arrow_type), "BLOB", ["\\x00\\xFF", None, "ab"]

    for arrow_type, name, text in [
        (pa.decimal32(9, 2), "DECIMAL(9,2)", "9999999.99"),
        (pa.decimal64(18, 0), "DECIMAL(18,0)", "9" * 18),
        (pa.decimal128(3, 1), "DECIMAL(3,1)", "99.9"),
        (pa.decimal128(38, 10), "DECIMAL(38,10)", "9" * 28 + "." + "9" * 10),
        (pa.decimal256(38, 2), "DECIMAL(38,2)", "9" * 36 + ".99"),
        (pa.decimal256(76, 2), "DECIMAL(38,2)", "9" * 36 + ".99"),
        (pa.decimal128(3, -2), "DECIMAL(5,0)", "12300"),
    ]:
        array = pa.array([Decimal(text), None, Decimal("-" + text)], arrow_type)
        yield array, name, [text, None, "-" + text]

    dates = [dt.date(1, 1, 1), None, dt.date(9999, 12, 31)]
    for arrow_type in [pa.date32(), pa.date64()]:
        yield pa.array(dates, arrow_type), "DATE", ["0001-01-01", None, "9999-12-31"]
    for unit, digit_count in [("s", 0), ("ms", 3), ("us", 6), ("ns", 9)]:
        fraction = ".123456789"[: digit_count + 1].rstrip(".")
        value = NANOSECONDS // 10 ** (9 - digit_count)
        time_of_day = value % (86400 * 10**digit_count)
        before_epoch = "1969-12-31 23:59:59" + ".999999999"[: digit_count + 1].rstrip(".")
        expected = [f"2027-01-08 07:30:15{fraction}", None, before_epoch]
        name = "TIMESTAMP" if unit == "us" else f"TIMESTAMP_{unit.upper()}"
        yield pa.array([value, None, -1], pa.timestamp(unit)), name, expected
        for zone in ["UTC", "America/St_Johns", "+05:45"]:
            name = "TIMESTAMPTZ_NS" if unit == "ns" else "TIMESTAMP WITH TIME ZONE"
            array = pa.array([value, None, -1], pa.timestamp(unit, zone))
            yield array, name, [text and text + "+00" for text in expected]
        time_type = pa.time32(unit) if digit_count < 6 else pa.time64(unit)
        name = "TIME_NS" if unit == "ns" else "TIME"
        expected = [f"07:30:15{fraction}", None, "00:00:00"]
        yield pa.array([time_of_day, None, 0], time_type), name, expected
        array = pa.array([90 * 10**digit_count, None, -(10**digit_count)], pa.duration(unit))
        yield array, "INTERVAL", ["00:01:30", None, "-00:00:01"]
    intervals = pa.array([(14, 2, 3000), None, (0, -1, 0)], pa.month_day_nano_interval())
    yield intervals, "INTERVAL", ["1 year 2 months 2 days 00:00:00.000003", None, "-1 day"]

    for create_type in [pa.list_, pa.large_list, pa.list_view, pa.large_list_view]:
        array = pa.array([[1, None], None, []], create_type(pa.int32()))
        yield array, "INTEGER[]", ["[1, NULL]", None, "[]"]
    array = pa.array([[True, None], None, [False, True]], pa.list_(pa.bool_(), 2))
    yield array, "BOOLEAN[2]", ["[true, NULL]", None, "[false, true]"]
    items = create_dictionary(["a", None, "b"], pa.int8())
    array = pa.ListArray.from_arrays([0, 2, 2, 3], items)
    yield array, "VARCHAR[]", ["[a, NULL]", "[]", "[b]"]
    inner_type = pa.list_(pa.struct([("a b", pa.decimal256(5, 1)), ("t", pa.string_view())]))
    values = [{"l": [{"a b": Decimal("1.5"), "t": "x"}, None]}, None, {"l": None}]
    yield (
        pa.array(values, pa.struct([("l", inner_type)])),
        'STRUCT(l STRUCT("a b" DECIMAL(5,1), t VARCHAR)[])',
        ["{'l': [{'a b': 1.5, 't': x}, NULL]}", None, "{'l': NULL}"],
    )
    array = pa.array([[("k", 1), ("n", None)], None, []], pa.map_(pa.string(), pa.int8()))
    yield array, "MAP(VARCHAR, TINYINT)", ["{k=1, n=NULL}", None, "{}"]
    for is_dense in [False, True]:
        yield create_union(is_dense), 'UNION(number BIGINT, "text" VARCHAR)', ["1", "b", "3"]

    identifiers = [uuid.UUID(int=2**128 - 2), None, uuid.UUID(int=1)]
    array = pa.array([value and value.bytes for value in identifiers], pa.uuid())
    yield array, "UUID", [value and str(value) for value in identifiers]
    documents = ['{"a": [1]}', None, "null"]
    yield pa.array(documents, pa.json_()), "JSON", documents


def test_types_arrive_exactly(shared_cluster, table_name):
    """Each array creates a table, is appended again as a slice, and is read in a snapshot."""
    cases = list(create_cases())
    failures = []
    with shared_cluster.connect_writer() as connection, connection.cursor() as cursor:
        for index, (array, _, _) in enumerate(cases):
            name, table = f"{table_name}_{index}", pa.table({"value": array})
            # The driver itself fails to encode a slice of these types.
            is_sliceable = not any(word in str(array.type) for word in ["list_view", "union"])
            try:
                cursor.adbc_ingest(name, table, mode="create")
                tail = table.slice(1) if is_sliceable else table.take([1, 2])
                cursor.adbc_ingest(name, tail, mode="append")
            except flight_sql.Error as error:
                failures.append((array.type, str(error)))
    assert not failures, "\n".join(map(str, failures))
    with shared_cluster.connect_reader(shared_cluster.seal()) as reader:
        reader.execute("SET TimeZone = 'UTC'")
        for index, (array, duckdb_type, texts) in enumerate(cases):
            rows = reader.sql(f"SELECT typeof(value), value::VARCHAR FROM {table_name}_{index}")
            if (actual := rows.fetchall()) != [(duckdb_type, text) for text in texts + texts[1:]]:
                failures.append((array.type, actual))
    assert not failures, "\n".join(map(str, failures))


def test_a_column_of_nulls_takes_the_type_of_its_table(shared_cluster, table_name):
    shared_cluster.execute(f"CREATE TABLE {table_name} (a DATE[], b STRUCT(x UUID), c INTEGER)")
    shared_cluster.ingest(table_name, pa.table({"a": pa.nulls(2), "b": pa.nulls(2)}))
    assert shared_cluster.execute(f"FROM {table_name}") == [(None, None, None)] * 2


def test_each_batch_may_have_its_own_dictionary(shared_cluster, table_name):
    batches = [
        pa.record_batch({"value": create_dictionary(values, pa.int8())})
        for values in ([f"{prefix}{index}" for index in range(100)] for prefix in "abc")
    ]
    shared_cluster.execute(f"CREATE TABLE {table_name} (value VARCHAR PRIMARY KEY)")
    shared_cluster.ingest(table_name, pa.Table.from_batches(batches))
    assert shared_cluster.execute(f"SELECT count(DISTINCT value) FROM {table_name}") == [(300,)]


@pytest.mark.parametrize("constraint", ["", "PRIMARY KEY"])
@pytest.mark.parametrize(
    ("duckdb_type", "array", "expected"),
    [
        ("TINYINT", pa.array([1, 300]), "300"),
        ("DATE", pa.array(["2027-01-08", "2027-02-30"]), "2027-02-30"),
        ("ENUM('a')", pa.array(["a", "other"]).dictionary_encode(), "other"),
        ("JSON", pa.array(["1", "{oops"], pa.json_()), "{oops"),
        ("DECIMAL(4,2)", pa.array([Decimal("1.00"), Decimal("123.45")]), "123.45"),
        ("DECIMAL(38,0)", pa.array([1, Decimal(10**39)], pa.decimal256(76, 0)), "1" + "0" * 39),
        ("INTEGER[]", pa.array([["1"], ["two"]]), "two"),
    ],
)
def test_a_value_that_does_not_fit_fails_its_whole_batch(
    shared_cluster, table_name, constraint, duckdb_type, array, expected
):
    shared_cluster.execute(f"CREATE TABLE {table_name} (id INT {constraint}, amount {duckdb_type})")
    with pytest.raises(flight_sql.Error) as raised:
        shared_cluster.ingest(table_name, pa.table({"id": [1, 2], "amount": array}))
    assert '"amount"' in str(raised.value)
    assert expected in str(raised.value)
    shared_cluster.ingest(table_name, pa.table({"id": [1], "amount": array[:1]}))
    assert shared_cluster.execute(f"SELECT id FROM {table_name}") == [(1,)]


def test_awkward_names_stay_names(shared_cluster):
    names = ['a"; DROP TABLE b; --', "select", "a.b", " é ", "c0", "rowid", "it's"]
    table = pa.table({name: [index] for index, name in enumerate(names)})
    for name in names:
        shared_cluster.ingest(name, table, mode="create")
        shared_cluster.ingest(name, table.select(names[::-1]), mode="append")
    with shared_cluster.connect_reader(shared_cluster.seal()) as reader:
        for name in names:
            result = reader.execute('FROM "{}"'.format(name.replace('"', '""')))
            assert [column[0] for column in result.description] == names
            assert result.fetchall() == [tuple(range(len(names)))] * 2


def test_a_batch_of_64_megabytes(shared_cluster, table_name):
    table = pa.table({"id": range(65_536), "text": [f"{index:1024}" for index in range(65_536)]})
    for _ in range(2):
        assert shared_cluster.ingest(table_name, table) == 65_536
    rows = shared_cluster.execute(f"SELECT count(*) FROM {table_name} WHERE text::INTEGER = id")
    assert rows == [(2 * 65_536,)]
