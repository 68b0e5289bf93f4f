"""A stream's call on the connection that reads it runs or is refused, and never deadlocks."""

import subprocess
import sys
from pathlib import Path

import pagelayer
import pytest

JOB = """
import contextlib, sys
package_directory, form, table, config_file = sys.argv[1:]
sys.path.insert(0, package_directory)
import duckdb, pagelayer, pyarrow as pa, pyarrow.dataset
connection = pagelayer.connect(config_file, config={"threads": 2, "async_threads": 1})
batch = pa.record_batch({"id": [1]})
def generate_batches():
    for _ in range(3):
        with contextlib.suppress(duckdb.ResourceInUseException):
            connection.execute("SELECT 1")
        yield batch
class Stream:
    def __arrow_c_stream__(self, requested_schema=None):
        reader = pa.RecordBatchReader.from_batches(batch.schema, generate_batches())
        return reader.__arrow_c_stream__()
if form == "scanner":
    source = pa.dataset.Scanner.from_batches(generate_batches(), schema=batch.schema)
elif form == "relation":
    source = connection.from_arrow(Stream())
else:
    source = Stream()
print(flush=True)
connection.execute(f"INSERT INTO {table} FROM source")
"""


@pytest.mark.parametrize("form", ["scanner", "capsule", "relation"])
def test_insert_of_the_stream_ends(shared_cluster, table_name, form):
    shared_cluster.execute(f"CREATE TABLE {table_name} (id BIGINT)")
    arguments = [Path(pagelayer.__file__).parents[1], form, table_name]
    command = [sys.executable, "-c", JOB, *arguments, shared_cluster.get_writer_config()]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as job:
        try:
            job.stdout.readline()
            assert job.wait(timeout=20) == 0
        finally:
            job.kill()
    assert shared_cluster.execute(f"FROM {table_name}") == [(1,)] * 3
