"""Stopping, killing and restarting a mount."""

import errno
import os
import threading
from concurrent.futures import ThreadPoolExecutor

import psutil
import pytest

from harness import wait_until

from .support import (
    create_random_table,
    get_counter,
    hash_export,
    hash_file,
    hash_path,
    is_mounted,
    publish_version,
    wait_until_deleted,
    wait_until_serving,
)


def find_supervisors(cluster):
    expected = ["mount-supervisor", str(cluster.endpoints.mounts[0])]
    processes = psutil.process_iter(["cmdline"])
    return [process for process in processes if (process.info["cmdline"] or [])[1:3] == expected]


def kill_mount_process(cluster):
    wait_until(lambda: find_supervisors(cluster), "the supervisor runs")
    cluster.kill_process("mount-0", descendants=False)


@pytest.mark.parametrize("kernel_cache", ["per-snapshot", "off"])
def test_killed_mount_resumes_with_its_open_files(start_cluster, kernel_cache):
    cluster = start_cluster(f"--mount-arg=--kernel-cache={kernel_cache}", retention="0s")
    create_random_table(cluster, "pinned", 16)
    pinned_id = cluster.seal()
    expected_hash, is_finished = hash_export(cluster, pinned_id), threading.Event()

    def scan_repeatedly(file):
        while not is_finished.is_set():
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
            assert hash_file(file) == expected_hash

    with ThreadPoolExecutor() as executor, cluster.endpoints.get_database_path().open("rb") as file:
        cluster.execute("DROP TABLE pinned")
        unpinned_id = publish_version(cluster, "t", 0)
        scan = executor.submit(scan_repeatedly, file)
        try:
            for version in range(1, 6):
                kill_mount_process(cluster)
                publish_version(cluster, "t", version)
                query = executor.submit(cluster.query, "FROM t")
                cluster.restart_process("mount-0")
                assert query.result() == [(version,)]
            wait_until_deleted(cluster, unpinned_id)
        finally:
            is_finished.set()
        scan.result()
        assert pinned_id in [entry["snapshot_id"] for entry in cluster.list_snapshots()]
    wait_until_deleted(cluster, pinned_id)
    assert len(find_supervisors(cluster)) == 1


def test_restart_over_a_stale_mount_point_reads_from_the_disk_cache(cluster):
    create_random_table(cluster, "t", 8)
    path = cluster.endpoints.get_database_path(cluster.seal())
    with path.open("rb") as file:
        expected_hash = hash_file(file)
        cache_directory = f"{cluster.get_process('mount-0')['data_dir']}/cache"
        wait_until(lambda: len(os.listdir(cache_directory)) >= 32, "the pages are on disk")
        cluster.kill_process("mount-0")
        damaged_entry = max(os.scandir(cache_directory), key=lambda entry: entry.stat().st_size)
        with open(damaged_entry, "r+b") as damaged_file:
            damaged_file.write(b"damaged")
        cluster.restart_process("mount-0")
        wait_until_serving(cluster)
    assert hash_path(path) == expected_hash
    assert get_counter(cluster, "cache_disk_hits_total") >= 30
    assert get_counter(cluster, "cache_disk_errors_total") >= 1


def test_sigterm_unmounts_and_releases_the_lease(cluster):
    mount_point = cluster.endpoints.mounts[0]
    duplicate = cluster.spawn_process("duplicate", cluster.get_process("mount-0")["command"])
    assert duplicate.wait(60) != 0
    with cluster.endpoints.get_database_path().open("rb") as file:
        hash_file(file)
        cluster.terminate_process("mount-0")
        with pytest.raises(OSError) as error:
            hash_file(file)
        assert error.value.errno == errno.ENOTCONN
    assert not is_mounted(mount_point)
    assert find_supervisors(cluster) == []
    assert cluster.run_cli_json("lease", "list") == []


def test_up_leaves_nothing_of_a_killed_mount(cluster):
    kill_mount_process(cluster)
    assert cluster.stop() == 0
    assert not is_mounted(cluster.endpoints.mounts[0])
    wait_until(lambda: not find_supervisors(cluster), "the supervisor exits", 5)
