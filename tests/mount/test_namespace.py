"""The names that a mount shows, and who may use them."""

import errno
import os
import subprocess
import sys
from datetime import datetime, timedelta, timezone

import duckdb
import pytest
import sqlalchemy

from harness import wait_until
from harness.endpoints import parse_snapshot_id

from .support import get_database_directory, hash_export, hash_path, publish_version

UNPRIVILEGED_ID = 54321


def test_listings_match_the_cluster(shared_cluster, table_name):
    snapshot_id = publish_version(shared_cluster, table_name, 1)
    directory, name = get_database_directory(shared_cluster), shared_cluster.endpoints.database
    assert name in os.listdir(directory.parent)
    assert sorted(os.listdir(directory)) == ["at", "latest", "snapshots", "tags"]
    expected_ids = [entry["snapshot_id"] for entry in shared_cluster.list_snapshots()]
    assert sorted(map(int, os.listdir(directory / "snapshots"))) == sorted(expected_ids)
    assert os.listdir(directory / "latest") == [f"{name}.duckdb"]
    path = shared_cluster.endpoints.get_database_path(snapshot_id)
    assert hash_path(path) == hash_export(shared_cluster, snapshot_id)


def test_names_of_future_or_misspelled_snapshots_do_not_exist(shared_cluster, table_name):
    snapshot_id = publish_version(shared_cluster, table_name, 1)
    directory = get_database_directory(shared_cluster)
    for name in [
        f"snapshots/{snapshot_id + 1}",
        f"snapshots/0{snapshot_id}",
        "snapshots/0",
        "tags/missing",
        "at/yesterday",
        "at/2027-01-08T06:00:00",
        "at/1999-01-01T00:00:00Z",
        "../missing",
    ]:
        with pytest.raises(FileNotFoundError):
            (directory / name).stat()
    # The kernel must not have cached the absence.
    assert publish_version(shared_cluster, table_name, 2) == snapshot_id + 1
    assert shared_cluster.query(f"FROM {table_name}", snapshot_id + 1) == [(2,)]


def test_tags_and_times_name_earlier_snapshots(shared_cluster, table_name):
    cluster, statement = shared_cluster, f"FROM {table_name}"
    first_id, second_id = (publish_version(cluster, table_name, version) for version in (1, 2))
    cluster.run_cli("snapshot", "tag", first_id, "before")
    assert "before" in os.listdir(get_database_directory(cluster) / "tags")
    assert os.readlink(get_database_directory(cluster) / "tags/before") == (
        f"../snapshots/{first_id}"
    )
    assert cluster.query(statement, "tags/before") == [(1,)]
    cluster.run_cli("snapshot", "untag", "before")
    with pytest.raises(FileNotFoundError):
        os.readlink(get_database_directory(cluster) / "tags/before")

    entry = next(entry for entry in cluster.list_snapshots() if entry["snapshot_id"] == second_id)
    sealed_at = datetime.fromisoformat(entry["sealed_at"]).astimezone(timezone(timedelta(hours=2)))
    earlier = sealed_at - timedelta(microseconds=1)
    assert cluster.query(statement, f"at/{sealed_at.isoformat()}") == [(2,)]
    assert cluster.query(statement, f"at/{earlier.isoformat()}") == [(1,)]


def test_writes_are_refused(shared_cluster):
    path = shared_cluster.endpoints.get_database_path()
    with pytest.raises(duckdb.IOException, match="Read-only file system"):
        duckdb.connect(str(path))
    for operation in [path.unlink, path.with_name("new").touch, lambda: os.truncate(path, 0)]:
        with pytest.raises(OSError) as error:
            operation()
        assert error.value.errno == errno.EROFS


def test_latest_is_linearizable_across_mounts_and_leaders(start_cluster):
    cluster = start_cluster(mounts=2, publication_delay="200ms")
    links = [get_database_directory(cluster, index) / "latest" for index in (0, 1)]
    source = """
import os, sys
highest = 0
while highest < int(sys.argv[1]):
    for link in sys.argv[2:]:
        current = int(os.readlink(link).split("/")[1].split("~")[0])
        assert current >= highest, (current, highest)
        highest = current
"""
    last_id = cluster.seal() + 8
    with subprocess.Popen([sys.executable, "-c", source, str(last_id), *links]) as observer:
        try:
            for version in range(8):
                snapshot_id = publish_version(cluster, "versions", version)
                assert [parse_snapshot_id(os.readlink(link)) for link in links] == [snapshot_id] * 2
                if version in (2, 4, 6):
                    cluster.restart_process(f"metadata-{version // 2 - 1}")
                    wait_until(
                        lambda: all(
                            node["state"] in ("leader", "follower")
                            for node in cluster.get_status()["nodes"]
                            if node["role"] == "metadata"
                        ),
                        "the metadata node has returned",
                    )
            assert observer.wait(60) == 0
        finally:
            observer.kill()


def read_as_other_user(cluster, group_id):
    """Returns the error of a user who reads a snapshot and writes a spill file, or ''."""
    # The descriptor avoids the private directories above the mount point.
    descriptor = os.open(cluster.endpoints.mounts[0], os.O_PATH)
    name = cluster.endpoints.database
    try:
        return subprocess.run(
            [
                "/bin/sh",
                "-c",
                'head -c 12 "$0" >/dev/null && echo rows >"$0.tmp/spill"',
                f"/proc/self/fd/{descriptor}/{name}/latest/{name}.duckdb",
            ],
            user=UNPRIVILEGED_ID,
            group=group_id,
            extra_groups=[],
            pass_fds=[descriptor],
            cwd="/",
            capture_output=True,
            text=True,
        ).stderr
    finally:
        os.close(descriptor)


def test_only_the_owner_and_the_configured_group_can_read(shared_cluster, start_cluster):
    assert shared_cluster.endpoints.mounts[0].stat().st_mode & 0o077 == 0
    if os.geteuid() == 0:
        assert "Permission denied" in read_as_other_user(shared_cluster, UNPRIVILEGED_ID)
        cluster = start_cluster(f"--mount-arg=--group={UNPRIVILEGED_ID}")
        assert read_as_other_user(cluster, UNPRIVILEGED_ID) == ""
        assert "Permission denied" in read_as_other_user(cluster, UNPRIVILEGED_ID + 1)
        cluster.stop()


def test_long_lived_stock_clients_follow_latest(shared_cluster, table_name):
    path = shared_cluster.endpoints.get_database_path()
    name = shared_cluster.endpoints.database
    engine = sqlalchemy.create_engine(
        f"duckdb:///{path}", connect_args={"read_only": True}, poolclass=sqlalchemy.NullPool
    )
    for version in (1, 2):
        publish_version(shared_cluster, table_name, version)
        with engine.connect() as pooled:
            assert pooled.exec_driver_sql(f"FROM {table_name}").fetchall() == [(version,)]
    with duckdb.connect() as connection:
        for version in (3, 4):
            publish_version(shared_cluster, table_name, version)
            connection.execute(f"ATTACH '{path}' (READ_ONLY); USE {name}")
            assert connection.execute(f"FROM {table_name}").fetchall() == [(version,)]
            connection.execute(f"USE memory; DETACH {name}")
