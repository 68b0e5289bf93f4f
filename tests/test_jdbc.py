"""The calls of the Flight SQL JDBC driver 18.3.0, sent with pyarrow.flight."""

import datetime as dt

import pyarrow as pa
import pytest
from pyarrow import flight

TYPE_PREFIX = b"type.googleapis.com/arrow.flight.protocol.sql."


def encode_varint(value):
    return bytes([value]) if value < 128 else bytes([value & 127 | 128]) + encode_varint(value >> 7)


def encode_message(*fields):
    """Encodes byte strings as the Protobuf fields 1, 2 and so on."""
    return b"".join(
        bytes([number << 3 | 2]) + encode_varint(len(field)) + field
        for number, field in enumerate(fields, 1)
    )


def encode_command(name, field):
    return encode_message(TYPE_PREFIX + name, encode_message(field))


def decode_message(data):
    stream, fields = pa.BufferReader(data), {}

    def read_varint():
        (byte,) = stream.read(1)
        return byte if byte < 128 else byte & 127 | read_varint() << 7

    while stream.tell() < stream.size():
        tag, value = read_varint(), read_varint()
        fields[tag >> 3] = stream.read(value) if tag & 7 == 2 else value
    return fields


class Driver:
    def __init__(self, cluster, headers=((b"autocommit", b"true"),)):
        self.client = flight.connect(
            cluster.endpoints.flight_uris[0],
            generic_options=[("grpc.primary_user_agent", "grpc-java-netty/1.71.0")],
        )
        authorization = (b"authorization", f"Bearer {cluster.endpoints.token}".encode())
        self.options = flight.FlightCallOptions(headers=[authorization, *headers])

    def upload(self, name, handle, batch):
        descriptor = flight.FlightDescriptor.for_command(encode_command(name, handle))
        writer, reader = self.client.do_put(descriptor, batch.schema, self.options)
        with writer:
            if batch.num_columns:
                writer.write(batch)
            writer.done_writing()
            return decode_message(reader.read())

    def execute(self, sql, *values):
        """Returns the update count or the result. `values` are Java's, and are not converted."""
        body = encode_command(b"ActionCreatePreparedStatementRequest", sql.encode())
        (reply,) = self.client.do_action(("CreatePreparedStatement", body), self.options)
        prepared = decode_message(decode_message(reply.body)[2])
        handle, schema = prepared[1], pa.ipc.read_schema(pa.py_buffer(prepared[3]))
        batch = pa.record_batch([[value] for value in values], schema=schema)
        if 2 not in prepared:
            count = self.upload(b"CommandPreparedStatementUpdate", handle, batch).get(1, 0)
            if count != 2**64 - 1:
                return count
        if values:
            handle = self.upload(b"CommandPreparedStatementQuery", handle, batch)[1]
        command = encode_command(b"CommandPreparedStatementQuery", handle)
        info = self.client.get_flight_info(
            flight.FlightDescriptor.for_command(command), self.options
        )
        return self.client.do_get(info.endpoints[0].ticket, self.options).read_all()


def test_parameters_are_milliseconds_and_longs(shared_cluster, table_name):
    driver = Driver(shared_cluster)
    driver.execute(f"CREATE TABLE {table_name} (a TIMESTAMP, b TIMESTAMP_NS, c TIME, d TINYINT)")
    insert, milliseconds = f"INSERT INTO {table_name} VALUES (?, ?, ?, ?)", 1_799_393_415_123
    assert driver.execute(insert, milliseconds, milliseconds, 1500, 7) == 1
    timestamp = dt.datetime(2027, 1, 8, 7, 30, 15, 123_000)
    expected = [(timestamp, timestamp, dt.time(0, 0, 1, 500_000), 7)]
    assert shared_cluster.execute(f"FROM {table_name}") == expected
    with pytest.raises(pa.ArrowInvalid, match=r"300.*out of range"):
        driver.execute(insert, 0, 0, 0, 300)
    assert driver.execute("SELECT round(1.25::DOUBLE, ?)", 1)[0].to_pylist() == [1.3]


def test_each_statement_runs_once(shared_cluster, table_name):
    driver = Driver(shared_cluster)
    assert driver.execute(f"CREATE SEQUENCE {table_name}") == 0
    query = f"SELECT nextval('{table_name}')"
    assert driver.execute(query)[0].to_pylist() == [1]
    assert driver.execute(f"SELECT 1; {query}") == 0
    assert driver.execute(query)[0].to_pylist() == [3]
    assert driver.execute("PIVOT (SELECT 'a' AS k) ON k USING count(*)").to_pylist() == [{"a": 1}]


def test_an_enum_is_text(shared_cluster):
    result = Driver(shared_cluster).execute("SELECT 'b'::ENUM('a', 'b') AS e, [e] AS l")
    assert result.schema.types == [pa.string(), pa.list_(pa.string())]
    assert result.to_pylist() == [{"e": "b", "l": ["b"]}]


def test_unsigned_integers_get_signed_types(shared_cluster):
    query = f"SELECT 255::UTINYINT, {2**32 - 1}::UINTEGER, {2**64 - 1}::UBIGINT"
    result = Driver(shared_cluster).execute(query)
    assert not any(map(pa.types.is_unsigned_integer, result.schema.types))
    assert [column[0].as_py() for column in result] == [255, 2**32 - 1, 2**64 - 1]


def test_a_write_needs_consent_to_autocommit(shared_cluster, table_name):
    shared_cluster.execute(f"CREATE TABLE {table_name} AS SELECT 1 AS id")
    driver = Driver(shared_cluster, headers=())
    for sql in ["DELETE FROM {}", "DROP TABLE {}", "SELECT 1; DELETE FROM {}"]:
        with pytest.raises(pa.ArrowException, match=r"rollback\(\).*autocommit=true"):
            driver.execute(sql.format(table_name))
    assert driver.execute(f"FROM {table_name}").to_pylist() == [{"id": 1}]


@pytest.mark.xfail(strict=True, raises=pa.ArrowInvalid, reason="small longs become INTEGERs")
def test_product_of_longs_has_64_bits(shared_cluster):
    sql = "SELECT (? * ?)::BIGINT"
    driver, values = Driver(shared_cluster), [pa.array([100_000], pa.int64())] * 2
    body = encode_command(b"ActionCreatePreparedStatementRequest", sql.encode())
    (reply,) = driver.client.do_action(("CreatePreparedStatement", body), driver.options)
    handle = decode_message(decode_message(reply.body)[2])[1]
    batch = pa.record_batch(values, names=["1", "2"])
    handle = driver.upload(b"CommandPreparedStatementQuery", handle, batch)[1]
    command = encode_command(b"CommandPreparedStatementQuery", handle)
    descriptor = flight.FlightDescriptor.for_command(command)
    ticket = driver.client.get_flight_info(descriptor, driver.options).endpoints[0].ticket
    assert driver.client.do_get(ticket, driver.options).read_all()[0].to_pylist() == [10**10]
