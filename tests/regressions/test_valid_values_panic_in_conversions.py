"""The conversion of a valid value to or from Arrow does not end the gateway's term."""

import contextlib
from decimal import Decimal

import pyarrow as pa

from tests.regressions.availability_support import (
    check_condition,
    create_arguments,
    create_gateway_client,
    list_log_lines,
)


def test_ingest_of_a_large_number_behind_a_null(start_cluster):
    values = pa.array([Decimal("12.50"), Decimal(10**45)], pa.decimal256(50, 2))
    validity = pa.array([True, False]).buffers()[1]
    values = pa.Array.from_buffers(pa.decimal256(10, 2), 2, [validity, values.buffers()[1]])
    values.validate(full=True)
    cluster = start_cluster(*create_arguments())
    client = create_gateway_client(cluster)
    columns = {
        "price": values,
        "prices": pa.ListArray.from_arrays([0, 1, 2], values),
        "item": pa.StructArray.from_arrays([values], ["price"]),
        "code": pa.DictionaryArray.from_arrays(pa.array([0, 1], pa.int32()), values),
    }
    session_headers = client.open_session()
    for mode in ("create", "append"):
        cluster.ingest("prices", pa.table(columns), mode=mode)
    rows = cluster.execute("SELECT price, prices[1], item.price, code FROM prices")
    assert rows == [(Decimal("12.50"),) * 4, (None,) * 4] * 2
    assert client.is_session_alive(session_headers)


def test_query_of_long_bit_strings(start_cluster):
    cluster = start_cluster(*create_arguments())
    client = create_gateway_client(cluster)
    session_headers = client.open_session()
    sql = "SELECT bitstring((i % 2)::VARCHAR, 1100000) AS bitmap FROM range(2048) t(i)"
    # Rows and an error are both correct. The body is not read, because the rows are 2 GB of text.
    with (
        contextlib.closing(client.start_request(sql)) as connection,
        contextlib.suppress(ConnectionError),
    ):
        connection.getresponse()
    check_condition(
        client.is_session_alive(session_headers), list_log_lines(cluster, "gateway", "overflow")
    )
