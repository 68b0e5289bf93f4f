"""After a failed ingest of a stream, a new reader of its exhausted generator is refused."""

import pyarrow as pa
import pytest
from adbc_driver_manager import Error

from tests.regressions.python_package_support import create_writer

ROWS = pa.table({"id": range(1000)})


def ingest_batches(cluster, table_name, batches, mode):
    with create_writer(cluster) as writer:
        writer.ingest(table_name, pa.RecordBatchReader.from_batches(ROWS.schema, batches), mode)


def generate_batches_and_fail():
    yield from ROWS.to_batches()
    raise OSError("the source is offline")


@pytest.mark.parametrize("has_failing_source", [False, True])
def test_empty_stream_after_a_failure_is_refused(shared_cluster, table_name, has_failing_source):
    shared_cluster.execute(f"CREATE TABLE {table_name} AS SELECT 1::BIGINT AS id")
    batches = generate_batches_and_fail() if has_failing_source else iter(ROWS.to_batches())
    with pytest.raises(OSError if has_failing_source else Error):
        ingest_batches(shared_cluster, table_name, batches, "create")
    for mode in ["replace", "append"]:
        with pytest.raises(ValueError, match="may be exhausted"):
            ingest_batches(shared_cluster, table_name, batches, mode)
    assert shared_cluster.execute(f"FROM {table_name}") == [(1,)]
    ingest_batches(shared_cluster, table_name, ROWS.to_batches(), "append")
    ingest_batches(shared_cluster, table_name, [], "append")
    with pytest.raises(ValueError, match="may be exhausted"):
        ingest_batches(shared_cluster, table_name, batches, "replace")
    with create_writer(shared_cluster) as writer:
        writer.ingest(table_name, ROWS.slice(0, 0), "replace")
    assert shared_cluster.execute(f"FROM {table_name}") == []


@pytest.mark.parametrize("mode", ["replace", "append"])
def test_other_ingest_or_spelling_does_not_hide_the_failure(shared_cluster, table_name, mode):
    shared_cluster.execute(f"CREATE TABLE {table_name} (id BIGINT)")
    batches = iter(ROWS.to_batches())
    with pytest.raises(Error):
        ingest_batches(shared_cluster, table_name, batches, "create")
    with create_writer(shared_cluster) as writer:
        writer.ingest(table_name, pa.table({"id": [2]}))
    for name in [table_name, f"main.{table_name}", table_name.upper()]:
        with pytest.raises(ValueError, match="may be exhausted"):
            ingest_batches(shared_cluster, name, batches, mode)
    assert shared_cluster.execute(f"FROM {table_name}") == [(2,)]


def test_failed_empty_stream_can_be_repeated(shared_cluster, table_name):
    with pytest.raises(Error):
        ingest_batches(shared_cluster, table_name, [], "append")
    ingest_batches(shared_cluster, table_name, [], "create")
    assert shared_cluster.execute(f"FROM {table_name}") == []
