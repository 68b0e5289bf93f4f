"""`pagelayer.SharedReader`."""

import gc
import os
import threading
from concurrent.futures import ThreadPoolExecutor

import duckdb
import psutil
import pytest
import sqlalchemy
from pagelayer import SharedReader, SnapshotNotFoundError
from pagelayer.sqlalchemy import create_shared_engine

from harness import wait_until
from harness.endpoints import parse_snapshot_id


def create_reader(cluster, **options):
    return SharedReader(cluster.endpoints.mounts[0], cluster.endpoints.database, **options)


def seal_value(cluster, table_name, value):
    cluster.execute(f"CREATE OR REPLACE TABLE {table_name} AS SELECT {value} AS id")
    return cluster.seal()


def list_open_snapshots(cluster):
    paths = [file.path for file in psutil.Process().open_files()]
    mount = str(cluster.endpoints.mounts[0])
    return {parse_snapshot_id(path) for path in paths if path.startswith(mount)}


def test_connections_share_an_instance_but_no_session_state(shared_cluster, table_name):
    seal_value(shared_cluster, table_name, 1)
    with (
        create_reader(shared_cluster, config={"threads": 3}) as reader,
        reader.connect() as first,
        reader.connect() as second,
    ):
        first.execute("CREATE TABLE memory.marker AS SELECT 7; CREATE TEMP TABLE own AS SELECT 8")
        assert second.execute("FROM memory.marker").fetchall() == [(7,)]
        settings = "SELECT current_setting('threads'), current_setting('async_threads')"
        assert second.execute(settings).fetchall() == [(3, 0)]
        with pytest.raises(duckdb.CatalogException):
            second.execute("FROM own")
        with pytest.raises(duckdb.Error, match="read-only"):
            second.execute(f"DELETE FROM {table_name}")


def test_threads_never_get_an_older_snapshot(shared_cluster, table_name):
    cluster, database = shared_cluster, shared_cluster.endpoints.database
    seal_value(cluster, table_name, 0)
    # The macro names the catalog, so it would read another snapshot attached to the same instance.
    cluster.execute(f"CREATE MACRO {table_name}_id() AS (FROM {database}.main.{table_name})")
    sealed_ids = [cluster.seal()]
    is_finished = threading.Event()

    def read_until_finished(reader):
        answers = set()
        while not is_finished.is_set():
            minimum_id = sealed_ids[-1]
            with reader.connect() as connection:
                assert connection.snapshot_id >= minimum_id
                [(value,)] = connection.execute(f"SELECT {table_name}_id()").fetchall()
                answers.add((value, connection.snapshot_id))
        return answers

    with create_reader(cluster) as reader, ThreadPoolExecutor(6) as executor:
        futures = [executor.submit(read_until_finished, reader) for _ in range(6)]
        try:
            for value in range(1, 12):
                sealed_ids.append(seal_value(cluster, table_name, value))
        finally:
            is_finished.set()
        answers = set().union(*(future.result() for future in futures))
    assert len(answers) > 1
    assert answers <= set(enumerate(sealed_ids))


def test_only_used_and_retained_snapshots_stay_open(cluster):
    snapshot_ids = [seal_value(cluster, "items", value) for value in range(4)]
    reader = create_reader(cluster)
    held = reader.connect(snapshot_ids[0])
    unclosed_result = reader.connect(snapshot_ids[1]).execute("FROM items")
    reader.connect().close()
    reader.connect(snapshot_ids[2]).close()
    for snapshot in [snapshot_ids[3] + 1000, "absent-tag"]:
        with pytest.raises(SnapshotNotFoundError, match=str(snapshot)):
            reader.connect(snapshot)
    assert list_open_snapshots(cluster) == set(snapshot_ids)
    assert unclosed_result.fetchall() == [(1,)]
    del unclosed_result
    gc.collect()
    reader.connect().close()
    assert list_open_snapshots(cluster) == {snapshot_ids[0], snapshot_ids[3]}

    reader.close()
    with pytest.raises(duckdb.ConnectionException, match="closed"):
        reader.connect()
    assert held.execute("FROM items").fetchall() == [(0,)]
    held.close()
    held.close()
    assert list_open_snapshots(cluster) == set()


def test_instance_is_replaced_after_a_mount_restart(cluster):
    cluster.execute("CREATE TABLE items AS SELECT random() AS value FROM range(300000)")
    snapshot_id = cluster.seal()
    query = "SELECT count(*) FROM items WHERE value * 2 < 2"
    with create_reader(cluster) as reader, reader.connect():
        cluster.terminate_process("mount-0")
        cluster.restart_process("mount-0")
        path = cluster.endpoints.get_database_path()
        wait_until(lambda: os.path.exists(path), "the mount is back")
        with reader.connect() as connection:
            assert connection.snapshot_id == snapshot_id
            assert connection.execute(query).fetchall() == [(300000,)]


def test_engines_see_the_latest_snapshot_at_checkout(shared_cluster, table_name):
    query = sqlalchemy.text(f"FROM {table_name}")
    seal_value(shared_cluster, table_name, 0)
    with create_reader(shared_cluster) as reader:
        engines = [create_shared_engine(reader) for _ in range(2)]
        with engines[0].connect() as held_connection:
            for value, engine in enumerate(engines, 1):
                seal_value(shared_cluster, table_name, value)
                with engine.connect() as connection:
                    assert connection.execute(query).all() == [(value,)]
                assert held_connection.execute(query).all() == [(0,)]
