"""Cached pages, prefetch, peers and retries: every byte must stay right."""

import os
import random
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import wait_until

from .support import (
    BLOCK_BYTES,
    create_random_table,
    get_counter,
    hash_export,
    hash_file,
    hash_path,
    publish_version,
    wait_for_prefetch,
)


@pytest.mark.parametrize("prefetch_size", ["0", "1GiB"])
def test_snapshots_hold_the_right_bytes_as_the_file_grows_and_shrinks(start_cluster, prefetch_size):
    cluster = start_cluster(f"--mount-arg=--prefetch-size={prefetch_size}")
    expected_hashes, inode_numbers, sizes = {}, set(), []
    for step, mebibytes in enumerate([2, 6, 1, 0, 0, 3, 4]):
        create_random_table(cluster, "t", mebibytes, seed=step)
        snapshot_id = cluster.seal()
        path = cluster.endpoints.get_database_path(snapshot_id)
        expected_hashes[path] = hash_export(cluster, snapshot_id)
        assert hash_path(path) == expected_hashes[path]
        inode_numbers.add(path.stat().st_ino)
        sizes.append(path.stat().st_size)
    assert len(inode_numbers) == len(expected_hashes)
    assert sizes != sorted(sizes)
    assert {path: hash_path(path) for path in expected_hashes} == expected_hashes


def test_second_reader_of_a_snapshot_is_served_by_the_kernel(cluster):
    create_random_table(cluster, "t", 8)
    cluster.seal()
    expected_rows = cluster.query("SELECT sum(a), sum(b) FROM t")
    served_bytes = get_counter(cluster, "mount_read_bytes_total")
    assert cluster.query("SELECT sum(a), sum(b) FROM t") == expected_rows
    # The kernel may evict a page at any time, so a few requests are allowed.
    assert get_counter(cluster, "mount_read_bytes_total") - served_bytes <= 4 * BLOCK_BYTES


def test_hot_pages_are_in_the_kernel_before_the_first_reader_until_they_are_no_longer_read(cluster):
    create_random_table(cluster, "t", 8)
    for version in range(3):
        cluster.query("SELECT 1")
        snapshot_id = publish_version(cluster, "versions", version)
        wait_for_prefetch(cluster, snapshot_id)
        served_bytes = get_counter(cluster, "mount_read_bytes_total")
        assert hash_path(cluster.endpoints.get_database_path()) == hash_export(cluster, snapshot_id)
    assert get_counter(cluster, "mount_read_bytes_total") - served_bytes < 4 << 20
    preloaded_counts = []
    for version in range(10):
        wait_for_prefetch(cluster, publish_version(cluster, "versions", version))
        preloaded_counts.append(get_counter(cluster, "mount_preloaded_pages_total"))
    assert preloaded_counts[0] < preloaded_counts[-2] == preloaded_counts[-1]


def test_prefetch_larger_than_memory_is_not_dropped(start_cluster):
    mebibytes = int(os.environ.get("PAGELAYER_TEST_PREFETCH_MIB", "64"))
    cluster = start_cluster(
        "--mount-arg=--memory-cache-size=16MiB",
        f"--mount-arg=--prefetch-size={2 * mebibytes}MiB",
        "--mount-arg=--kernel-cache=off",
    )
    cluster.query("SELECT 1")
    create_random_table(cluster, "t", mebibytes)
    wait_for_prefetch(cluster, cluster.seal())
    cluster.query("SELECT sum(a), sum(b) FROM t")
    create_random_table(cluster, "t", mebibytes, seed=1)
    wait_for_prefetch(cluster, cluster.seal())
    storage_page_count = get_counter(cluster, "mount_storage_pages_total")
    assert storage_page_count >= mebibytes * 4
    cluster.query("SELECT sum(a), sum(b) FROM t")
    assert get_counter(cluster, "mount_storage_pages_total") == storage_page_count
    assert get_counter(cluster, "cache_memory_bytes") <= 16 << 20


def test_mounts_share_new_pages_and_bypass_a_paused_and_a_dead_peer(start_cluster):
    cluster = start_cluster(mounts=8, publication_delay="300ms")
    names = cluster.get_process_names("mount")
    create_random_table(cluster, "t", 4)
    cluster.seal()
    for index in range(8):
        hash_path(cluster.endpoints.get_database_path(mount_index=index))
    for name in names:
        wait_until(
            lambda name=name: get_counter(cluster, "mount_peers", name) == 7, "peers are known"
        )
    storage_page_count = cluster.sum_metric("pagelayer_mount_storage_pages_total", *names)
    create_random_table(cluster, "t", 16, seed=2)
    snapshot_id = cluster.seal()
    for name in names:
        wait_for_prefetch(cluster, snapshot_id, name)
    storage_page_count = (
        cluster.sum_metric("pagelayer_mount_storage_pages_total", *names) - storage_page_count
    )
    assert storage_page_count <= 4 * get_counter(cluster, "mount_prefetched_pages_total")

    cluster.pause_process(names[6])
    cluster.kill_process(names[7])
    create_random_table(cluster, "t", 16, seed=1)
    snapshot_id = cluster.seal()
    paths = [cluster.endpoints.get_database_path(snapshot_id, index) for index in range(6)]
    with ThreadPoolExecutor(6) as executor:
        assert set(executor.map(hash_path, paths)) == {hash_export(cluster, snapshot_id)}


def test_read_waits_out_a_storage_outage(cluster):
    create_random_table(cluster, "t", 4)
    snapshot_id = cluster.seal()
    expected_hash = hash_export(cluster, snapshot_id)
    with ThreadPoolExecutor() as executor, cluster.endpoints.get_database_path().open("rb") as file:
        for name in cluster.get_process_names("storage"):
            cluster.kill_process(name)
        read = executor.submit(hash_file, file)
        time.sleep(1)
        assert not read.done()
        for name in cluster.get_process_names("storage"):
            cluster.restart_process(name)
        assert read.result() == expected_hash


def test_unaligned_reads_match_the_export(shared_cluster, table_name, tmp_path):
    create_random_table(shared_cluster, table_name, 2)
    snapshot_id = shared_cluster.seal()
    shared_cluster.run_cli("export", snapshot_id, tmp_path / "export.duckdb")
    expected, generator = (tmp_path / "export.duckdb").read_bytes(), random.Random(1)
    descriptor = os.open(shared_cluster.endpoints.get_database_path(snapshot_id), os.O_RDONLY)
    try:
        for offset in [
            len(expected) - 1,
            len(expected),
            *generator.sample(range(len(expected)), 50),
        ]:
            length = generator.randrange(3 * BLOCK_BYTES)
            assert os.pread(descriptor, length, offset) == expected[offset : offset + length]
    finally:
        os.close(descriptor)
