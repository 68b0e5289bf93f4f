"""The calls of threads that share a connection or a writer each take effect once."""

import pickle
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import duckdb
import pagelayer
import pytest

from tests.clients.support import connect
from tests.regressions.python_package_support import create_writer

# It runs in a process of its own, because concurrent calls of the driver can abort that.
JOB = """
import sys
from concurrent.futures import ThreadPoolExecutor
package_directory, form, table, config_file, uri, token = sys.argv[1:]
sys.path.insert(0, package_directory)
import pagelayer, pyarrow as pa
connection = pagelayer.connect(config_file, config={"threads": 2, "async_threads": 1})
writer = pagelayer.Writer(uri, token)
write_row = {
    "execute": lambda index: connection.execute(f"INSERT INTO {table} VALUES (?)", [index]),
    "append": lambda index: connection.append(table, pa.table({"id": [index]})),
    "ingest": lambda index: writer.ingest(table, pa.table({"id": [index]})),
}[form]
list(ThreadPoolExecutor(4).map(write_row, range(100)))
"""


@pytest.mark.parametrize("form", ["execute", "append", "ingest"])
def test_each_call_is_stored_once(shared_cluster, table_name, form):
    shared_cluster.execute(f"CREATE TABLE {table_name} (id BIGINT)")
    endpoints = shared_cluster.endpoints
    arguments = [Path(pagelayer.__file__).parents[1], form, table_name]
    arguments += [shared_cluster.get_writer_config(), endpoints.flight_uris[0], endpoints.token]
    job = subprocess.run([sys.executable, "-c", JOB, *arguments], capture_output=True, text=True)
    assert job.returncode == 0, job.stderr
    assert shared_cluster.execute(f"FROM {table_name} ORDER BY id") == [(i,) for i in range(100)]


def test_python_function_does_not_wait_for_its_own_statement(shared_cluster):
    def query_on_another_thread(value):
        with ThreadPoolExecutor(1) as executor:
            return executor.submit(connection.execute, "SELECT 1").result() and value

    with connect(shared_cluster) as connection:
        connection.create_function("nested", query_on_another_thread, ["BIGINT"], "BIGINT")
        with pytest.raises(duckdb.InvalidInputException, match="Resource In Use"):
            connection.sql("SELECT nested(range) FROM range(2)").fetchall()


def test_writer_that_has_not_connected_can_be_pickled(shared_cluster):
    with pickle.loads(pickle.dumps(create_writer(shared_cluster))) as writer:
        assert writer.query("SELECT 1 AS id").to_pylist() == [{"id": 1}]
