"""`pagelayer up` on the same directory has every acknowledged write."""

import itertools
import threading
from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
from adbc_driver_manager import Error

from harness import wait_until
from harness.reaper import find_mount_points

# Table name: (rows in each write, key). Writes of 130,000 rows bypass DuckDB's WAL.
WRITERS = {
    "small_0": (10, ""),
    "small_1": (1000, ""),
    "keyed": (100, "PRIMARY KEY"),
    "bulk": (130_000, ""),
    "bulk_keyed": (130_000, "PRIMARY KEY"),
}


def write_until_failure(connection, table_name, acknowledged_counts, is_killed):
    batch_row_count = WRITERS[table_name][0]
    try:
        with connection, connection.cursor() as cursor:
            for start in itertools.count(acknowledged_counts[table_name], batch_row_count):
                batch = pa.table({"id": pa.arange(start, start + batch_row_count)})
                cursor.adbc_ingest(table_name, batch, mode="append")
                acknowledged_counts[table_name] = start + batch_row_count
                is_killed.wait(batch_row_count / 300_000)
    except Error:
        if not is_killed.is_set():
            raise


def write_and_kill(cluster, row_counts):
    """Returns the acknowledged row counts. Kills every process after a seal, amid more writes."""
    acknowledged_counts = dict(row_counts)
    is_killed = threading.Event()

    def wait_for_writes():
        initial_counts = dict(acknowledged_counts)
        wait_until(
            lambda: all(acknowledged_counts[name] > initial_counts[name] for name in WRITERS),
            "every writer has another acknowledgment",
        )

    with ThreadPoolExecutor(len(WRITERS)) as executor:
        futures = [
            executor.submit(
                write_until_failure, cluster.connect_writer(), name, acknowledged_counts, is_killed
            )
            for name in WRITERS
        ]
        try:
            wait_for_writes()
            cluster.seal()
            wait_for_writes()
        finally:
            is_killed.set()
            cluster.kill_all()
            for future in futures:
                future.result()
    return acknowledged_counts


def test_sigkill_of_every_process_under_load(start_cluster):
    cluster = start_cluster(seal_interval="1s")
    cluster.execute(*(f"CREATE TABLE {name} (id BIGINT {WRITERS[name][1]})" for name in WRITERS))
    row_counts = dict.fromkeys(WRITERS, 0)
    for _ in range(3):
        acknowledged_counts = write_and_kill(cluster, row_counts)
        cluster.start()
        cluster.seal()
        for name, (batch_row_count, _) in WRITERS.items():
            [(row_count, distinct_count, last_id)] = cluster.query(
                f"SELECT count(*), count(DISTINCT id), max(id) FROM {name}"
            )
            # The write in flight is present in whole or absent.
            assert row_count - acknowledged_counts[name] in (0, batch_row_count), name
            assert (distinct_count, last_id) == (row_count, row_count - 1), name
            row_counts[name] = row_count


def test_sigterm_stops_everything_and_keeps_unsealed_writes(cluster):
    cluster.execute("CREATE TABLE items AS SELECT 1 AS id")
    snapshot_id = cluster.seal()
    cluster.ingest("items", pa.table({"id": [2]}))
    assert cluster.stop() == 0
    assert {cluster.get_process_state(name) for name in cluster.get_process_names()} == {"exited"}
    assert find_mount_points(cluster.directory) == []

    cluster.start()
    assert cluster.query("FROM items", snapshot_id) == [(1,)]
    cluster.seal()
    assert cluster.query("FROM items ORDER BY id") == [(1,), (2,)]
