"""An ingest of any size fires a statement trigger once, or is refused."""

import contextlib

import pyarrow as pa
import pytest
from adbc_driver_manager import Error

from tests.regressions.nodes_support import SERVERS_ONLY
from tests.regressions.outcome_support import (
    WrongOutcomeError,
    check_one_of,
)

BATCH_COUNT, BATCH_ROW_COUNT = 60, 100_000


@pytest.mark.xfail(strict=True, raises=WrongOutcomeError, reason="each 160 MiB is a statement")
def test_ingest_of_192_megabytes_fires_the_trigger_once(start_cluster):
    cluster = start_cluster("--gateway-arg=--engine-memory-limit=2GiB", **SERVERS_ONLY)
    cluster.execute("""
        CREATE TABLE events (a BIGINT, b BIGINT, c BIGINT, d BIGINT);
        CREATE TABLE loads (row_count BIGINT);
        CREATE TRIGGER record_load AFTER INSERT ON events REFERENCING NEW TABLE AS added
            FOR EACH STATEMENT INSERT INTO loads SELECT count(*) FROM added""")
    batch = pa.record_batch({name: range(BATCH_ROW_COUNT) for name in "abcd"})
    expected = []
    with contextlib.suppress(Error):
        cluster.ingest("events", pa.Table.from_batches([batch] * BATCH_COUNT), "append")
        expected = [(BATCH_COUNT * BATCH_ROW_COUNT,)]
    check_one_of(cluster.execute("FROM loads"), expected)
