"""The gateway spools about as much for a dictionary column as for its plain values."""

import random

import pyarrow as pa

from tests.regressions.availability_support import (
    MEBIBYTE,
    check_condition,
    create_arguments,
)


def test_batches_that_share_a_dictionary(start_cluster):
    cluster = start_cluster(*create_arguments())
    cluster.execute("CREATE TABLE shipments (code VARCHAR)")
    generator = random.Random(1)
    # 15 MiB of values.
    codes = pa.array([generator.randbytes(50).hex() for _ in range(150_000)])
    table = pa.table({"code": codes.dictionary_encode()})
    cluster.ingest(
        "shipments",
        pa.RecordBatchReader.from_batches(table.schema, table.to_batches(2500)),
        mode="append",
    )
    spooled_bytes = cluster.sum_metric(
        "pagelayer_gateway_spooled_bytes_total", cluster.get_active_gateway()
    )
    check_condition(spooled_bytes <= 100 * MEBIBYTE, f"{spooled_bytes=}")
    rows = cluster.execute("SELECT code FROM shipments ORDER BY rowid")
    assert [code for (code,) in rows] == codes.to_pylist()
