"""Recycled inodes, prefetch, peers and retries: every byte must stay right."""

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
    wait_for_prefetch,
)

# An inode is recycled only after half a second without a lookup.
RECYCLING_DELAY_SECONDS = 0.55


@pytest.mark.parametrize("prefetch_size", ["0", "1GiB"])
def test_recycled_inodes_hold_the_right_bytes_as_the_file_grows_and_shrinks(
    start_cluster, prefetch_size
):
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
        time.sleep(RECYCLING_DELAY_SECONDS)
    assert len(inode_numbers) == 2
    assert sizes != sorted(sizes)
    assert {path: hash_path(path) for path in expected_hashes} == expected_hashes


def test_inode_found_under_an_old_path_cannot_be_opened_after_it_is_recycled(cluster):
    create_random_table(cluster, "t", 1)
    old_path = cluster.endpoints.get_database_path(cluster.seal())
    expected_hash = hash_path(old_path)
    # O_PATH looks the inode up without opening it, like a thread that stalls inside open().
    descriptor = os.open(old_path, os.O_PATH)
    try:
        time.sleep(RECYCLING_DELAY_SECONDS)
        for seed in (1, 2):
            create_random_table(cluster, "t", 1, seed)
            snapshot_id = cluster.seal()
        wait_for_prefetch(cluster, snapshot_id)
        with ThreadPoolExecutor() as executor:
            status = executor.submit(os.stat, cluster.endpoints.get_database_path()).result()
        assert status.st_ino == os.fstat(descriptor).st_ino
        with pytest.raises(OSError, match="Stale file handle"):
            hash_path(f"/proc/self/fd/{descriptor}")
    finally:
        os.close(descriptor)
    assert hash_path(old_path) == expected_hash


def test_new_snapshot_is_read_without_any_request_once_two_inodes_alternate(cluster):
    for step in range(5):
        create_random_table(cluster, f"t{step}", 2, step)
        snapshot_id = cluster.seal()
        if step > 0:
            wait_for_prefetch(cluster, snapshot_id)
        served_bytes = get_counter(cluster, "mount_read_bytes_total")
        for table_index in range(step + 1):
            cluster.query(f"SELECT sum(a), sum(b) FROM t{table_index}")
        time.sleep(RECYCLING_DELAY_SECONDS)
    # The kernel may evict a page at any time, so a few requests are allowed.
    assert get_counter(cluster, "mount_read_bytes_total") - served_bytes <= 4 * BLOCK_BYTES


def test_prefetch_larger_than_memory_is_not_dropped(start_cluster):
    mebibytes = int(os.environ.get("PAGELAYER_TEST_PREFETCH_MIB", "64"))
    cluster = start_cluster(
        "--mount-arg=--memory-cache-size=16MiB",
        f"--mount-arg=--prefetch-size={2 * mebibytes}MiB",
        "--mount-arg=--kernel-cache=off",
    )
    cluster.query("SELECT 1")
    create_random_table(cluster, "t", mebibytes)
    snapshot_id = cluster.seal()
    wait_for_prefetch(cluster, snapshot_id)
    assert get_counter(cluster, "mount_prefetch_omitted_pages_total") == 0
    storage_page_count = get_counter(cluster, "mount_storage_pages_total")
    assert storage_page_count >= mebibytes * 4
    cluster.query("SELECT sum(a), sum(b) FROM t")
    assert get_counter(cluster, "mount_storage_pages_total") == storage_page_count
    assert get_counter(cluster, "cache_memory_bytes") <= 16 << 20


def test_mounts_share_new_pages_and_bypass_a_paused_and_a_dead_peer(start_cluster):
    cluster = start_cluster(mounts=8, publication_delay="300ms")
    names = cluster.get_process_names("mount")
    for index in range(8):
        hash_path(cluster.endpoints.get_database_path(mount_index=index))
    for name in names:
        wait_until(
            lambda name=name: get_counter(cluster, "mount_peers", name) == 7, "peers are known"
        )
    storage_page_count = cluster.sum_metric("pagelayer_mount_storage_pages_total", *names)
    create_random_table(cluster, "t", 16)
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
