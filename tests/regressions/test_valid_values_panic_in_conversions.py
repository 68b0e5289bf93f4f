"""The conversion of a valid value to or from Arrow does not end the gateway's term."""

import contextlib
from decimal import Decimal

import pyarrow as pa
import pytest
from adbc_driver_manager import Error

from tests.regressions.availability_support import (
    CheckError,
    check_condition,
    create_arguments,
    create_gateway_client,
    list_log_lines,
)


@pytest.mark.xfail(
    strict=True, raises=CheckError, reason="the cast of decimal256 panics on a NULL slot"
)
def test_ingest_of_a_large_number_behind_a_null(start_cluster):
    values = pa.array([Decimal("12.50"), Decimal(10**45)], pa.decimal256(50, 2))
    validity = pa.array([True, False]).buffers()[1]
    values = pa.Array.from_buffers(pa.decimal256(10, 2), 2, [validity, values.buffers()[1]])
    values.validate(full=True)
    cluster = start_cluster(*create_arguments())
    client = create_gateway_client(cluster)
    client.execute("CREATE TABLE prices (price DECIMAL(10, 2))")
    session_headers = client.open_session()
    with contextlib.suppress(Error):
        cluster.ingest("prices", pa.table({"price": values}), mode="append")
    client.send_sql("FROM prices")
    check_condition(
        client.is_session_alive(session_headers), list_log_lines(cluster, "gateway", "panicked")
    )


@pytest.mark.xfail(
    strict=True, raises=CheckError, reason="the offsets of exported BIT values overflow"
)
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
