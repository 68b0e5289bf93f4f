"""The append path acknowledges only what the engine can apply, and limits count decoded sizes."""

import datetime as dt
import json

import pyarrow as pa
import pytest
from adbc_driver_manager import Error
from pyarrow import flight

from tests.test_ingest_equivalence import connect_embedded, get_metric


def count_appended_rows(cluster, table_name, rows):
    """Ingests `rows`, and returns how many of them took the append path."""
    previous_count = get_metric(cluster, "appended_rows")
    assert cluster.ingest(table_name, rows, mode="append") == rows.num_rows
    return get_metric(cluster, "appended_rows") - previous_count


def repeat_text(text, row_count):
    return pa.DictionaryArray.from_arrays(pa.repeat(pa.scalar(0, pa.int8()), row_count), [text])


def test_an_interval_beyond_64_bits_of_nanoseconds_is_exact(shared_cluster, table_name):
    shared_cluster.execute(f"CREATE TABLE {table_name} (duration INTERVAL)")
    for seconds, expected_count in [(9 * 10**9, 1), (10**10, 0), (-(10**10), 0)]:
        rows = pa.table({"duration": pa.array([seconds], pa.duration("s"))})
        assert count_appended_rows(shared_cluster, table_name, rows) == expected_count
    rows = shared_cluster.execute(f"SELECT epoch(duration) FROM {table_name}")
    assert rows == [(9e9,), (1e10,), (-1e10,)]


def test_many_rows_of_a_large_enum_are_appended(shared_cluster, table_name):
    members = [f"member {index}" for index in range(255)]
    enum = f"ENUM{tuple(members)}"
    shared_cluster.execute(f"CREATE TABLE {table_name} (a {enum}, b {enum}[])")
    rows = pa.table({"a": members * 150, "b": [[member] for member in members] * 150})
    assert count_appended_rows(shared_cluster, table_name, rows) == rows.num_rows
    actual = shared_cluster.execute(f"SELECT a::VARCHAR FROM {table_name} WHERE b = [a]")
    assert actual == [(member,) for member in members] * 150


def test_a_map_with_equal_keys_after_the_cast_matches_an_insert(shared_cluster, table_name):
    rows = pa.table({"counts": [{"1": 5}, {"01": 6}]})
    create = f"CREATE TABLE {table_name} (counts MAP(INTEGER, INTEGER))"
    select = f"SELECT counts::VARCHAR FROM {table_name}"
    embedded = connect_embedded().execute(create).register("batch", rows)
    embedded.execute(f"INSERT INTO {table_name} FROM batch")
    shared_cluster.execute(create)
    assert count_appended_rows(shared_cluster, table_name, rows) == 0
    assert shared_cluster.query(select, shared_cluster.seal()) == embedded.sql(select).fetchall()


def test_a_new_table_keeps_a_variant_in_a_map(shared_cluster, table_name):
    rows = connect_embedded().sql("SELECT map{'a': 1::VARIANT} AS value").to_arrow_table()
    shared_cluster.ingest(table_name, rows, mode="create")
    actual = shared_cluster.execute(f"SELECT typeof(value), value::VARCHAR FROM {table_name}")
    assert actual == [("MAP(VARCHAR, VARIANT)", "{a=1}")]


def test_a_user_type_does_not_replace_a_built_in_one(cluster):
    cluster.execute(
        "CREATE TABLE plain (document JSON)",
        "CREATE TABLE keyed (id INTEGER PRIMARY KEY, document JSON)",
        "CREATE TYPE json AS INTEGER",
    )
    assert count_appended_rows(cluster, "plain", pa.table({"document": ["[1]"]})) == 1
    with cluster.connect_writer() as connection, connection.cursor() as cursor:
        rows = [(index, "[1]") for index in range(20)]
        cursor.executemany("INSERT OR REPLACE INTO keyed VALUES (?, ?)", rows)
    select = "SELECT count(*) FROM plain JOIN keyed USING (document)"
    assert cluster.query(select, cluster.seal()) == [(20,)]


@pytest.mark.parametrize("constraint", ["", "CHECK (true)"])
def test_a_timestamp_out_of_range_harms_no_other_write(shared_cluster, table_name, constraint):
    shared_cluster.execute(f"CREATE TABLE {table_name} (seen_at TIMESTAMPTZ {constraint})")
    rows = pa.table({"seen_at": pa.array([18 * 10**17], pa.timestamp("ms"))})
    with shared_cluster.connect_writer() as connection, connection.cursor() as cursor:
        with pytest.raises(Error, match="outside DuckDB's range"):
            cursor.adbc_ingest(table_name, rows, mode="append")
        with pytest.raises(Error, match="outside DuckDB's range"):
            cursor.executemany(f"INSERT INTO {table_name} VALUES (?)", rows)
        rows = pa.table({"seen_at": [dt.datetime(2027, 1, 1)]})
        assert cursor.adbc_ingest(table_name, rows, mode="append") == 1


def test_acknowledged_rows_are_sealed_within_a_small_memory_limit(start_cluster):
    cluster = start_cluster(
        "--gateway-arg=--engine-memory-limit=128MiB", "--gateway-arg=--engine-threads=2"
    )
    wide_rows = pa.table({f"c{index}": pa.arange(0, 1000) for index in range(300)})
    narrow_rows = pa.table({f"c{index}": pa.arange(0, 20_000) for index in range(32)})
    documents = [json.dumps({f"key{index % 5000}": index}) for index in range(40_000)]
    cluster.ingest("wide", wide_rows.slice(0, 1), mode="create")
    cluster.execute("CREATE TABLE texts (body VARCHAR); CREATE TABLE payloads (payload VARIANT)")
    for name, rows in [
        ("wide", wide_rows),
        ("texts", pa.table({"body": ["x" * 100_000]})),
        ("payloads", pa.table({"payload": pa.array(documents, pa.json_())})),
    ]:
        assert count_appended_rows(cluster, name, rows) == 0
    names = [f"narrow_{index}" for index in range(8)]
    for name in names:
        cluster.ingest(name, narrow_rows.slice(0, 1), mode="create")
    for name in names * 2:
        assert count_appended_rows(cluster, name, narrow_rows) == 20_000
    counts = [f"(SELECT count(*) FROM {name})" for name in ["wide", "texts", "payloads", *names]]
    actual = cluster.query(f"SELECT {', '.join(counts)}", cluster.seal())
    assert actual == [(1001, 1, 40_000, *[40_001] * 8)]


@pytest.mark.parametrize(
    "array",
    [
        repeat_text("x" * 100_000, 400),
        pa.RunEndEncodedArray.from_arrays([150, 400], ["x" * 100_000] * 2),
        pa.array(["x" * 100_000], pa.string_view()),
    ],
    ids=["dictionary", "runs", "views"],
)
def test_a_batch_that_expands_is_stored_as_a_large_one(shared_cluster, table_name, array):
    if len(array) == 1:
        _, view, data = array.buffers()
        views = pa.py_buffer(view.to_pybytes()[:16] * 400)
        array = pa.Array.from_buffers(array.type, 400, [None, views, data])
    shared_cluster.execute(f"CREATE TABLE {table_name} (body VARCHAR)")
    assert count_appended_rows(shared_cluster, table_name, pa.table({"body": array})) == 0
    actual = shared_cluster.execute(f"SELECT count(*), min(length(body)) FROM {table_name}")
    assert actual == [(400, 100_000)]


def test_missing_columns_count_toward_the_size_of_an_append(shared_cluster, table_name):
    shared_cluster.execute(f"CREATE TABLE {table_name} (id BIGINT, embedding FLOAT[1000])")
    assert count_appended_rows(shared_cluster, table_name, pa.table({"id": range(10)})) == 10
    assert count_appended_rows(shared_cluster, table_name, pa.table({"id": range(5000)})) == 0


def test_input_beyond_the_decoded_limits_is_refused(shared_cluster, table_name):
    shared_cluster.execute(f"CREATE TABLE {table_name} (body VARCHAR)")
    with shared_cluster.connect_writer() as connection, connection.cursor() as cursor:
        for array in [repeat_text("x" * 1_000_000, 5000), pa.nulls(1 << 30)]:
            rows = pa.record_batch({"body": array})
            with pytest.raises(Error, match="a record batch exceeds the limit"):
                cursor.adbc_ingest(table_name, rows, mode="append")
            with pytest.raises(Error, match="decoded parameters exceed the limit"):
                cursor.executemany(f"INSERT INTO {table_name} VALUES (?)", rows)
    assert shared_cluster.execute(f"FROM {table_name}") == []


def test_compressed_buffers_count_their_decompressed_size(shared_cluster, table_name):
    def encode_field(number, value):
        assert len(value) < 128
        return bytes([number << 3 | 2, len(value)]) + value

    # CommandStatementIngest, with the options "create if missing" and "append if it exists".
    command = encode_field(1, b"\x08\x01\x10\x02") + encode_field(2, table_name.encode())
    type_url = b"type.googleapis.com/arrow.flight.protocol.sql.CommandStatementIngest"
    descriptor = encode_field(1, type_url) + encode_field(2, command)
    endpoints = shared_cluster.endpoints
    options = flight.FlightCallOptions(
        headers=[(b"authorization", f"Bearer {endpoints.token}".encode())],
        write_options=pa.ipc.IpcWriteOptions(compression="zstd"),
    )

    def send_zeros(row_count):
        rows = pa.record_batch({"id": pa.repeat(0, row_count)})
        uri = endpoints.flight_uris[shared_cluster.get_active_gateway_index()]
        with flight.connect(uri) as client:
            writer, reader = client.do_put(
                flight.FlightDescriptor.for_command(descriptor), rows.schema, options
            )
            with writer:
                writer.write_batch(rows)
                writer.done_writing()
                reader.read()

    send_zeros(1000)
    with pytest.raises(pa.ArrowException, match="a compressed record batch holds 272000000 bytes"):
        send_zeros(34_000_000)
    assert shared_cluster.execute(f"SELECT count(*) FROM {table_name}") == [(1000,)]
