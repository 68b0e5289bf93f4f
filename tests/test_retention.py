"""Retention, tags, lookups by time, and the commands that show and end pins."""

import errno
import os
import time
from datetime import UTC, datetime, timedelta
from pathlib import Path

import pytest

from harness import wait_until

ROW_COUNT = 200_000
ROW_BYTES = 8


def write_version(cluster, version):
    cluster.execute(
        f"CREATE OR REPLACE TABLE events AS SELECT {version} AS version,"
        f" hash(range, {version}) AS value FROM range({ROW_COUNT})"
    )
    return cluster.run_cli_json("seal")


def list_snapshot_ids(cluster):
    return [snapshot["snapshot_id"] for snapshot in cluster.list_snapshots()]


def wait_for_deletion(cluster, snapshot_id):
    wait_until(
        lambda: snapshot_id not in list_snapshot_ids(cluster), f"snapshot {snapshot_id} is deleted"
    )


def get_database_directory(cluster):
    return Path(cluster.description["mounts"][0], cluster.description["database"])


def find_lease(leases, snapshot_id):
    pinning = (
        lease for lease in leases if snapshot_id in [p["snapshot_id"] for p in lease["pins"]]
    )
    return next(pinning, None)


def test_a_tag_retains_its_snapshot_and_a_deleted_one_never_resolves_to_a_neighbour(start_cluster):
    cluster = start_cluster(retention="0s")
    directory = get_database_directory(cluster)
    tagged = write_version(cluster, 0)
    cluster.run_cli("snapshot", "tag", "latest", "audit")
    deleted, latest = write_version(cluster, 1), write_version(cluster, 2)
    wait_for_deletion(cluster, deleted["snapshot_id"])
    assert list_snapshot_ids(cluster) == [tagged["snapshot_id"], latest["snapshot_id"]]

    expected_target = f"../snapshots/{tagged['snapshot_id']}"
    assert os.readlink(directory / "tags/audit") == expected_target
    assert os.readlink(directory / "at" / tagged["sealed_at"]) == expected_target
    assert cluster.query("SELECT min(version) FROM events", tagged["snapshot_id"]) == [(0,)]
    difference = cluster.run_cli_json("snapshot", "diff", "audit", "latest")
    assert difference["written_bytes"] >= ROW_COUNT * ROW_BYTES
    assert cluster.run_cli_json("snapshot", "diff", "audit", "audit")["written_bytes"] == 0
    [tag] = cluster.get_status()["tags"]
    assert (tag["name"], tag["snapshot_id"]) == ("audit", tagged["snapshot_id"])
    assert tag["held_bytes"] >= ROW_COUNT * ROW_BYTES

    for selector in [deleted["snapshot_id"], deleted["sealed_at"]]:
        result = cluster.run_cli("snapshot", "tag", selector, "late", check=False)
        assert result.returncode != 0
        assert "no longer retained" in result.stderr
    with pytest.raises(FileNotFoundError):
        os.readlink(directory / "at" / deleted["sealed_at"])
    with pytest.raises(FileNotFoundError):
        cluster.endpoints.get_database_path(deleted["snapshot_id"]).read_bytes()
    assert "no longer retained" in cluster.read_log("mount-0")

    cluster.run_cli("snapshot", "untag", "audit")
    wait_for_deletion(cluster, tagged["snapshot_id"])
    assert os.listdir(directory / "tags") == []


def test_a_snapshot_is_retained_for_the_period_after_it_was_last_the_latest(start_cluster):
    cluster = start_cluster(retention="3s", mounts=0)
    first = write_version(cluster, 0)
    time.sleep(3)
    second = write_version(cluster, 1)
    wait_for_deletion(cluster, first["snapshot_id"])
    sealed_at = datetime.fromisoformat(second["sealed_at"])
    assert datetime.now(UTC) - sealed_at >= timedelta(seconds=3)
    assert list_snapshot_ids(cluster) == [second["snapshot_id"]]


def test_lease_list_shows_a_pin_and_revoking_it_ends_its_reads(start_cluster):
    cluster = start_cluster(retention="0s", lease_duration="4s")
    snapshot_id = write_version(cluster, 0)["snapshot_id"]
    with cluster.endpoints.get_database_path(snapshot_id).open("rb", buffering=0) as file:
        write_version(cluster, 1)
        write_version(cluster, 2)
        lease = wait_until(
            lambda: find_lease(cluster.run_cli_json("lease", "list"), snapshot_id),
            "the pin is below the floor",
        )
        [pin] = lease["pins"]
        size_bytes = os.fstat(file.fileno()).st_size
        assert lease["holder"] == "mount-0"
        assert lease["created_at"] <= pin["pinned_since"] == lease["pinned_since"]
        assert ROW_COUNT * ROW_BYTES <= pin["held_bytes"] <= size_bytes
        assert lease["held_bytes"] >= pin["held_bytes"]
        assert find_lease(cluster.get_status()["leases"], snapshot_id)["pins"] == [pin]
        assert "mount-0" in cluster.run_cli("lease", "list").stdout

        unknown = cluster.run_cli("lease", "revoke", 999_999, check=False)
        assert unknown.returncode != 0
        assert "has no lease 999999" in unknown.stderr
        cluster.run_cli("lease", "revoke", lease["lease_id"])
        wait_for_deletion(cluster, snapshot_id)
        with pytest.raises(OSError, match=os.strerror(errno.ESTALE)):
            file.read(4096)
    assert cluster.query("SELECT min(version) FROM events") == [(2,)]
