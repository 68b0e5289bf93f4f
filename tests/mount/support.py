"""Helpers that the mount's tests share."""

import contextlib
import hashlib
import os
import time
from dataclasses import dataclass
from pathlib import Path

from harness import wait_until

BLOCK_BYTES = 256 * 1024
# Two hashes for each row, which DuckDB cannot compress.
BYTES_PER_ROW = 16
# The default `readiness_timeout` is 1 s, but its timer can start before the measured wait. The
# leader takes three quarters for a whole wait too.
MIN_DEFAULT_WAIT_SECONDS = 0.75
# The wait also ends 12 s after the seal began.
MAX_UNPUBLISHED_SECONDS = 12


def get_database_directory(cluster, mount_index=0) -> Path:
    return cluster.endpoints.mounts[mount_index] / cluster.endpoints.database


def create_random_table(cluster, table_name, mebibytes, seed=0):
    row_count = (mebibytes << 20) // BYTES_PER_ROW
    cluster.execute(
        f"CREATE OR REPLACE TABLE {table_name} AS "
        f"SELECT hash(i, {seed}) AS a, hash(i + 1, {seed}, 1) AS b FROM range({row_count}) t(i)"
    )


def publish_version(cluster, table_name, version):
    """Replaces the table by one row that holds `version`, and returns the snapshot's id."""
    cluster.execute(f"CREATE OR REPLACE TABLE {table_name} AS SELECT {version} AS version")
    return cluster.seal()


@dataclass
class Publication:
    snapshot_id: int
    seal_seconds: float
    # The part of `seal_seconds` in which the metadata leader has waited for readers.
    wait_seconds: float = 0

    def has_reached_default_deadline(self) -> bool:
        return (
            self.wait_seconds >= MIN_DEFAULT_WAIT_SECONDS
            or self.seal_seconds >= MAX_UNPUBLISHED_SECONDS
        )


@contextlib.contextmanager
def measure_publication(cluster):
    """Seals a snapshot, and runs the block at once. `wait_seconds` is set after the block."""

    def sum_wait_seconds():
        names = cluster.get_process_names("metadata")
        return cluster.sum_metric("pagelayer_metadata_readiness_wait_seconds_sum", *names)

    initial_seconds, started_at = sum_wait_seconds(), time.monotonic()
    snapshot_id = cluster.seal()
    publication = Publication(snapshot_id, time.monotonic() - started_at)
    yield publication
    publication.wait_seconds = sum_wait_seconds() - initial_seconds


def hash_file(file) -> str:
    """Hashes an open file with positioned reads, which bypass Python's buffer."""
    digest, offset = hashlib.blake2b(), 0
    while chunk := os.pread(file.fileno(), 1 << 20, offset):
        digest.update(chunk)
        offset += len(chunk)
    return digest.hexdigest()


def hash_path(path) -> str:
    with open(path, "rb") as file:
        return hash_file(file)


def hash_export(cluster, snapshot_id) -> str:
    """Hashes a snapshot that was read from the storage nodes without any mount."""
    path = cluster.directory / "export.duckdb"
    cluster.run_cli("export", snapshot_id, path)
    try:
        return hash_path(path)
    finally:
        path.unlink()


def get_counter(cluster, name, mount_name="mount-0") -> float:
    return cluster.sum_metric(f"pagelayer_{name}", mount_name)


def wait_for_prefetch(cluster, snapshot_id, mount_name="mount-0"):
    wait_until(
        lambda: get_counter(cluster, "mount_prefetched_snapshot_id", mount_name) >= snapshot_id,
        f"{mount_name} has prefetched snapshot {snapshot_id}",
    )


def wait_until_deleted(cluster, snapshot_id):
    wait_until(
        lambda: all(entry["snapshot_id"] != snapshot_id for entry in cluster.list_snapshots()),
        f"snapshot {snapshot_id} is deleted",
    )


def wait_until_serving(cluster, mount_index=0):
    path = cluster.endpoints.get_database_path(mount_index=mount_index)
    wait_until(lambda: os.path.exists(path), "the mount serves the latest snapshot")


def is_mounted(path) -> bool:
    return f" {path} " in Path("/proc/self/mounts").read_text()
