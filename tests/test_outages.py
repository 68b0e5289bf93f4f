"""Failures that stop writes: they must say why, and end without an operator."""

import contextlib

import pyarrow as pa
import pytest
from adbc_driver_manager import Error

from harness import Cluster, wait_until
from tests.history import isolation


def test_wiped_and_lagging_metadata_nodes_elect_nobody(cluster):
    """Commits on A and B, wipes A and pauses B. A and C are a majority without the commit."""
    leader = cluster.get_status()["metadata_leader"]
    holder, lagging = (name for name in cluster.get_process_names("metadata") if name != leader)
    cluster.kill_process(lagging)
    cluster.execute("CREATE TABLE items AS SELECT 1 AS id")
    snapshot_id = cluster.seal()
    cluster.pause_process(holder)
    cluster.wipe_process(leader)
    for name in (leader, lagging):
        cluster.restart_process(name)

    result = cluster.run_cli("status", check=False)
    assert result.returncode != 0
    assert f"waiting for {holder}" in result.stderr
    assert "--trust-disk" in result.stderr

    cluster.resume_process(holder)
    assert cluster.get_status()["latest_snapshot_id"] == snapshot_id
    cluster.execute("INSERT INTO items VALUES (2)")
    assert cluster.seal() > snapshot_id
    assert cluster.query("FROM items ORDER BY id") == [(1,), (2,)]


def test_full_disks_refuse_writes_keep_reads_working_and_recover():
    cluster = Cluster(seal_interval="1h", publication_delay="50ms")
    directories = [cluster.data_directory / f"storage-{index}" for index in range(3)]
    for directory in directories:
        isolation.mount_disk(directory)

    def append_row(value):
        options = {"adbc.flight.sql.rpc.timeout_seconds.update": "5"}
        with cluster.connect_writer(options=options) as connection, connection.cursor() as cursor:
            return cursor.adbc_ingest("items", pa.table({"id": [value]}), "append")

    def append_row_unless_refused(value):
        with contextlib.suppress(Error):
            return append_row(value)

    with cluster:
        cluster.execute("CREATE TABLE items AS SELECT 1 AS id")
        snapshot_id, gateway = cluster.seal(), cluster.get_active_gateway()
        with contextlib.ExitStack() as stack:
            for directory in directories:
                stack.enter_context(isolation.fill_disk(directory))
            # The write that meets the full disks waits for space. Later ones are refused.
            wait_until(lambda: not append_row_unless_refused(0), "a write fails")
            with pytest.raises(Error, match=r"disks are full.*ResourceExhausted"):
                append_row(2)
            assert cluster.query("FROM items", snapshot_id) == [(1,)]
            assert cluster.get_active_gateway() == gateway
        wait_until(lambda: append_row_unless_refused(3), "a write is acknowledged")
        cluster.seal()
        assert cluster.query("FROM items WHERE id > 0 ORDER BY id") == [(1,), (3,)]
