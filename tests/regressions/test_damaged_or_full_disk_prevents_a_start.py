"""A storage node starts with an unreadable file, and a mount starts with a full cache disk."""

import os
from pathlib import Path

import pytest

from harness import wait_until
from harness.storage import (
    fill_disk,
    wait_for_replication,
)
from tests.regressions.availability_support import (
    check_condition,
    create_arguments,
    create_random_insert,
    mount_tmpfs,
    set_argument,
)
from tests.regressions.guard_support import fail_over
from tests.regressions.nodes_support import is_ready


@pytest.mark.parametrize("pattern", ["pages-*", "log-*"])
def test_storage_node_starts_with_an_unreadable_file(start_cluster, pattern):
    cluster = start_cluster(*create_arguments())
    cluster.execute("CREATE TABLE events (value BIGINT)", create_random_insert(4))
    cluster.seal()
    wait_for_replication(cluster)
    cluster.execute("CREATE TABLE unsealed AS SELECT 1 AS id")
    cluster.terminate_process("storage-0")
    process = cluster.get_process("storage-0")
    path = max(Path(process["data_dir"]).glob(pattern))
    injection = ["-P", path, "-e", "trace=pread64", "-e", "inject=pread64:error=EIO"]
    process["command"][:0] = ["strace", "-f", "-qq", "-o", os.devnull, *injection]
    cluster.restart_process("storage-0")
    wait_until(
        lambda: (
            cluster.get_process_state("storage-0") == "exited" or is_ready(cluster, "storage-0")
        ),
        "the start ends",
    )
    check_condition(
        cluster.get_process_state("storage-0") == "running", cluster.read_log("storage-0")[-200:]
    )
    fail_over(cluster)
    assert cluster.execute("FROM unsealed") == [(1,)]
    wait_for_replication(cluster)


def restart_mount(cluster):
    """Returns once the mount is ready, or has exited."""
    cluster.restart_process("mount-0")
    wait_until(
        lambda: cluster.get_process_state("mount-0") == "exited" or is_ready(cluster, "mount-0"),
        "the start ends",
    )


def test_mount_starts_with_a_full_disk(start_cluster):
    cluster = start_cluster(*create_arguments(mounts=1))
    cluster.execute("CREATE TABLE events AS SELECT 1 AS id")
    cluster.seal()
    with mount_tmpfs(cluster, "size=16m,nr_inodes=200") as disk:
        cluster.terminate_process("mount-0")
        set_argument(cluster, "mount-0", "--data-dir", disk / "mount")
        restart_mount(cluster)
        assert cluster.query("FROM events") == [(1,)]
        cluster.terminate_process("mount-0")
        fill_disk(disk)
        # A directory of a tmpfs needs no block, only an inode.
        for index in range(os.statvfs(disk).f_ffree):
            (disk / str(index)).mkdir()
        restart_mount(cluster)
        is_running = cluster.get_process_state("mount-0") == "running"
        check_condition(
            is_running and cluster.query("FROM events") == [(1,)],
            cluster.read_log("mount-0")[-200:],
        )
