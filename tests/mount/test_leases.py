"""Pins, lease expiry and deleted snapshots, as a reader sees them."""

import errno
import os
import time
from concurrent.futures import ThreadPoolExecutor

import duckdb
import pytest

from harness import wait_until
from harness.endpoints import parse_snapshot_id

from .support import (
    create_random_table,
    get_database_directory,
    hash_export,
    hash_file,
    hash_path,
    publish_version,
    wait_until_deleted,
    wait_until_serving,
)


def is_stale(file) -> bool:
    try:
        os.pread(file.fileno(), 4096, 0)
    except OSError as error:
        assert error.errno == errno.ESTALE
        return True
    return False


def test_open_file_pins_its_snapshot_until_it_is_closed(start_cluster):
    """Also reads across a metadata failover and a collection, before any page was cached."""
    cluster = start_cluster(retention="0s")
    create_random_table(cluster, "t", 4)
    pinned_id = cluster.seal()
    expected_hash = hash_export(cluster, pinned_id)
    with cluster.endpoints.get_database_path(pinned_id).open("rb") as file:
        unpinned_id = publish_version(cluster, "t", 1)
        for name in cluster.get_process_names("metadata"):
            cluster.restart_process(name)
        cluster.get_active_gateway()
        wait_until(
            lambda: cluster.run_cli("sql", "DROP TABLE IF EXISTS t", check=False).returncode == 0,
            "writes resume",
        )
        cluster.seal()
        wait_until_deleted(cluster, unpinned_id)
        assert hash_file(file) == expected_hash
    wait_until_deleted(cluster, pinned_id)
    for snapshot_id in (pinned_id, unpinned_id):
        with pytest.raises(duckdb.IOException, match=r"does not exist|No such file"):
            cluster.connect_reader(snapshot_id)
    assert f"snapshot {pinned_id} is no longer retained" in cluster.read_log("mount-0")


@pytest.mark.parametrize("kernel_cache", ["per-snapshot", "off"])
def test_cached_pages_are_not_served_after_a_paused_mount_loses_its_lease(
    start_cluster, kernel_cache
):
    """The mount is paused across compactions, and must not follow a stale manifest afterwards."""
    cluster = start_cluster(
        f"--mount-arg=--kernel-cache={kernel_cache}", retention="0s", lease_duration="2s"
    )
    snapshot_id = publish_version(cluster, "t", 0)
    with ThreadPoolExecutor() as executor, cluster.endpoints.get_database_path().open("rb") as file:
        hash_file(file)
        cluster.pause_process("mount-0")
        try:
            for version in range(1, 18):
                latest_id = publish_version(cluster, "t", version)
            wait_until_deleted(cluster, snapshot_id)
            read = executor.submit(is_stale, file)
            link = executor.submit(os.readlink, get_database_directory(cluster) / "latest")
            time.sleep(0.2)
        finally:
            cluster.resume_process("mount-0")
        assert read.result()
        assert parse_snapshot_id(link.result()) == latest_id
        assert cluster.query("FROM t") == [(17,)]
        assert hash_path(cluster.endpoints.get_database_path()) == hash_export(cluster, latest_id)
        assert is_stale(file)
    assert "has ended" in cluster.read_log("mount-0")


def test_revoked_lease_fails_old_handles_but_not_new_ones_on_the_same_snapshot(start_cluster):
    cluster = start_cluster(lease_duration="4s")
    path = cluster.endpoints.get_database_path(publish_version(cluster, "t", 1))
    with path.open("rb") as file:
        expected_hash = hash_file(file)
        (lease,) = cluster.run_cli_json("lease", "list")
        cluster.run_cli("lease", "revoke", lease["lease_id"])
        wait_until(lambda: is_stale(file), "the cached read fails")
        assert hash_path(path) == expected_hash
        assert is_stale(file)
    assert f"lease {lease['lease_id']} has ended" in cluster.read_log("mount-0")


def test_mount_without_metadata_gives_no_answer_and_then_recovers(start_cluster):
    cluster = start_cluster(lease_duration="2s")
    snapshot_id = publish_version(cluster, "t", 1)
    with ThreadPoolExecutor() as executor, cluster.endpoints.get_database_path().open("rb") as file:
        hash_file(file)
        for name in cluster.get_process_names("metadata"):
            cluster.pause_process(name)
        wait_until(lambda: is_stale(file), "the lease expires")
        link = executor.submit(os.readlink, get_database_directory(cluster) / "latest")
        time.sleep(0.3)
        assert not link.done()
        for name in cluster.get_process_names("metadata"):
            cluster.resume_process(name)
        assert parse_snapshot_id(link.result()) >= snapshot_id
    wait_until_serving(cluster)
    assert cluster.query("FROM t") == [(1,)]
