"""Threads that share a connection run in turn once its Arrow dataset has been read and dropped."""

import threading
from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
import pyarrow.dataset

from tests.clients.support import connect

THREAD_COUNT, INSERT_COUNT = 4, 25


def test_concurrent_inserts_are_stored(shared_cluster, table_name):
    barrier = threading.Barrier(THREAD_COUNT)

    def insert_rows(_):
        barrier.wait()
        for _ in range(INSERT_COUNT):
            connection.execute(f"INSERT INTO {table_name} VALUES (1)")

    with connect(shared_cluster) as connection, ThreadPoolExecutor(THREAD_COUNT) as executor:
        connection.from_arrow(pyarrow.dataset.dataset(pa.table({"id": [1]}))).fetchall()
        connection.execute(f"CREATE TABLE {table_name} (id INTEGER)")
        list(executor.map(insert_rows, range(THREAD_COUNT)))
    query = f"SELECT count(*) FROM {table_name}"
    assert shared_cluster.execute(query) == [(THREAD_COUNT * INSERT_COUNT,)]
