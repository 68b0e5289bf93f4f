"""Compaction and garbage collection under pinned, paused and restarted readers."""

import os
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import wait_until
from harness.storage import restart_storage_node

ROW_COUNT = 200_000
ROW_BYTES = 8
SUMMARY_QUERY = "SELECT min(version), count(*), sum(value) FROM events"
# Enough seals for several merges, and enough overwritten bytes to make collection due.
OVERWRITE_COUNT = 10


# Only the latest and pinned snapshots are retained, and a mount fetches only what is read.
ARGUMENTS = [
    "--mounts=2",
    "--retention=0s",
    "--mount-arg=--prefetch-size=0",
    "--mount-arg=--no-peers",
]


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(*ARGUMENTS)


def overwrite_table(cluster, version):
    cluster.execute(
        f"CREATE OR REPLACE TABLE events AS SELECT {version} AS version,"
        f" hash(range, {version}) AS value FROM range({ROW_COUNT})"
    )
    return cluster.seal()


def get_freed_bytes(cluster):
    return cluster.sum_metric("pagelayer_storage_freed_bytes_total", "storage-2")


def overwrite_and_collect(cluster):
    """Returns once layers have been merged and the pages of unpinned versions have been freed."""
    freed_bytes = get_freed_bytes(cluster)
    for version in range(1, OVERWRITE_COUNT + 1):
        overwrite_table(cluster, version)
    wait_until(
        lambda: get_freed_bytes(cluster) - freed_bytes >= 2 * ROW_COUNT * ROW_BYTES,
        "overwritten pages are freed",
    )
    assert cluster.get_status()["layer_count"] < OVERWRITE_COUNT


def are_merged_layers_freed(cluster):
    status = cluster.get_status()
    merged_count = status["latest_snapshot_id"] - status["layer_count"]
    return (
        0 < merged_count <= cluster.sum_metric("pagelayer_storage_freed_pages_total", "storage-2")
    )


def read_file(descriptor):
    return os.pread(descriptor, os.fstat(descriptor).st_size, 0)


def test_a_pin_survives_a_metadata_failover_and_collection(cluster):
    snapshot_id = overwrite_table(cluster, 0)
    expected = cluster.endpoints.get_database_path(snapshot_id, 0).read_bytes()
    with cluster.endpoints.get_database_path(snapshot_id, 1).open("rb", buffering=0) as file:
        for name in cluster.get_process_names("metadata"):
            cluster.kill_process(name)
        for name in cluster.get_process_names("metadata"):
            cluster.restart_process(name)
        overwrite_and_collect(cluster)
        assert read_file(file.fileno()) == expected


def test_a_read_that_is_paused_after_its_lookup_survives_the_deletion_of_its_layers(cluster):
    snapshot_id = overwrite_table(cluster, 0)
    expected = cluster.endpoints.get_database_path(snapshot_id, 0).read_bytes()
    path = cluster.endpoints.get_database_path(snapshot_id, 1)
    with path.open("rb", buffering=0) as file, ThreadPoolExecutor() as executor:
        cluster.arm_crash_point("mount-1", "mount.after_lookup", "stop")
        read = executor.submit(read_file, file.fileno())
        try:
            # The mount's floor pins the new snapshots too, so only merged layers are freed.
            for version in range(1, OVERWRITE_COUNT + 1):
                overwrite_table(cluster, version)
            wait_until(lambda: are_merged_layers_freed(cluster), "the merged layers are freed")
            assert not read.done()
        finally:
            cluster.resume_process("mount-1")
        assert read.result() == expected


def test_a_mount_that_is_paused_across_compactions_serves_the_latest_snapshot(start_cluster):
    cluster = start_cluster(*ARGUMENTS, lease_duration="3s")
    overwrite_table(cluster, 0)
    assert cluster.query(SUMMARY_QUERY, mount_index=1)[0][0] == 0
    cluster.pause_process("mount-1")
    overwrite_and_collect(cluster)
    cluster.resume_process("mount-1")
    assert cluster.query(SUMMARY_QUERY, mount_index=1) == cluster.execute(SUMMARY_QUERY)


def test_compaction_continues_when_its_node_crashes_at_each_step(cluster):
    names = cluster.get_process_names("storage")
    # With one trigger for all nodes, the node that takes a compaction over does not crash too.
    directory = cluster.create_crash_point_directory(names[0])
    for name in names[1:]:
        cluster.create_crash_point_directory(name).rmdir()
        directory.with_name(name).symlink_to(directory)

    def list_exited_nodes():
        return [name for name in names if cluster.get_process_state(name) == "exited"]

    version = 0
    for step in ["before_merge", "before_commit", "after_commit"]:
        trigger = cluster.arm_crash_point(names[0], f"compaction.{step}", "kill")
        while trigger.exists():
            version += 1
            overwrite_table(cluster, version)
        (name,) = wait_until(list_exited_nodes, "the compacting node has exited")
        restart_storage_node(cluster, name)
    overwrite_and_collect(cluster)
    assert cluster.query(SUMMARY_QUERY) == cluster.execute(SUMMARY_QUERY)
