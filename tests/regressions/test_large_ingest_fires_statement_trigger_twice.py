"""An ingest of any size fires a statement trigger once."""

import pyarrow as pa
import pytest
from adbc_driver_manager import Error

from tests.regressions.nodes_support import SERVERS_ONLY
from tests.regressions.outcome_support import (
    check_one_of,
)

BATCH_COUNT, BATCH_ROW_COUNT = 60, 100_000


def test_ingest_of_192_megabytes_fires_the_trigger_once(start_cluster):
    cluster = start_cluster("--gateway-arg=--engine-memory-limit=2GiB", **SERVERS_ONLY)
    cluster.execute("""
        CREATE TABLE events (a BIGINT, b BIGINT, c BIGINT, d BIGINT, e BIGINT DEFAULT 7);
        CREATE TABLE loads (row_count BIGINT);
        CREATE TRIGGER record_load AFTER INSERT ON events REFERENCING NEW TABLE AS added
            FOR EACH STATEMENT INSERT INTO loads SELECT count(*) FROM added""")
    batch = pa.record_batch({name: range(BATCH_ROW_COUNT) for name in "abcd"})
    for _ in range(2):
        cluster.ingest("events", pa.Table.from_batches([batch] * BATCH_COUNT), "append")
    check_one_of(cluster.execute("FROM loads"), [(BATCH_COUNT * BATCH_ROW_COUNT,)] * 2)
    sql = f"SELECT count(*), bool_and(a = rowid % {BATCH_ROW_COUNT} AND e = 7) FROM events"
    assert cluster.execute(sql) == [(2 * BATCH_COUNT * BATCH_ROW_COUNT, True)]


def test_conversion_error_names_the_column(start_cluster):
    cluster = start_cluster(**SERVERS_ONLY)
    cluster.execute("""
        CREATE TABLE events (a BIGINT, b BIGINT, c BIGINT, weight INTEGER);
        CREATE TABLE loads (row_count BIGINT);
        CREATE TRIGGER record_load AFTER INSERT ON events
            FOR EACH STATEMENT INSERT INTO loads VALUES (1)""")
    names = ["a", "b", "c", "weight"]
    batches = [pa.record_batch({name: range(BATCH_ROW_COUNT) for name in names})] * 12
    batches.append(pa.record_batch({name: [2**40] for name in names}))
    with pytest.raises(Error, match=f"weight.*{2**40}"):
        cluster.ingest("events", pa.Table.from_batches(batches), "append")
    assert cluster.execute("FROM loads") == []
