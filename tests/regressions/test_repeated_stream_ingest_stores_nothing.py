"""A repeated ingest of a stream sends all its rows again, or is refused."""

import pagelayer
import pyarrow as pa
import pytest
from adbc_driver_manager import Error

from tests.regressions.python_package_support import create_writer

ROWS = pa.table({"id": range(1000)})


def test_repeat_after_an_unknown_outcome_stores_the_rows(cluster):
    cluster.execute("CREATE TABLE rates AS FROM range(500) t(id)")
    batches = iter(ROWS.to_batches(100))
    stream, gateways = (
        pa.RecordBatchReader.from_batches(ROWS.schema, batches),
        cluster.get_process_names("gateway"),
    )
    for name in gateways:
        cluster.kill_process(name)
    with create_writer(cluster, retry_timeout_seconds=0) as writer:
        with pytest.raises(pagelayer.OutcomeUnknownError) as raised:
            writer.ingest("rates", stream, "replace")
        key = raised.value.idempotency_key
        for name in gateways:
            cluster.restart_process(name)
        assert cluster.execute("SELECT count(*) FROM rates") == [(500,)]
        exhausted = pa.RecordBatchReader.from_batches(ROWS.schema, batches)
        with pytest.raises(pagelayer.OutcomeUnknownError, match="same rows"):
            writer.ingest("rates", exhausted, "replace", idempotency_key=key)
    with create_writer(cluster) as writer:
        writer.ingest("rates", stream, "replace", idempotency_key=key)
    assert cluster.execute("SELECT count(*) FROM rates") == [(1000,)]


def test_repeat_after_a_refusal_stores_the_rows_once(shared_cluster, table_name):
    stream = ROWS.to_reader(100)
    with create_writer(shared_cluster) as writer:
        with pytest.raises(Error, match=table_name):
            writer.ingest(table_name, stream)
        writer.ingest(table_name, stream, "create")
        with pytest.raises(ValueError, match="consumed"):
            writer.ingest(table_name, stream, "replace")
        assert writer.query(f"FROM {table_name}") == ROWS


def test_partly_read_stream_is_refused(shared_cluster, table_name):
    def generate_batches():
        yield from ROWS.to_batches()
        raise KeyboardInterrupt

    stream = pa.RecordBatchReader.from_batches(ROWS.schema, generate_batches())
    with create_writer(shared_cluster) as writer:
        with pytest.raises(KeyboardInterrupt):
            writer.ingest(table_name, stream, "create")
        with pytest.raises(ValueError, match="consumed"):
            writer.ingest(table_name, stream, "create")
