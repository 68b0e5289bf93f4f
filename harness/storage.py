"""Waiting for storage nodes."""

import errno
import os
import shutil
from pathlib import Path

from harness.cluster import Cluster
from harness.tools import wait_until


def wait_for_replication(cluster: Cluster, timeout_seconds: float = 60) -> None:
    def is_replicated() -> bool:
        status = cluster.get_status()
        states = {node["state"] for node in status["nodes"] if node["role"] == "storage"}
        return states == {"up"} and status["under_replicated_page_count"] == 0

    wait_until(is_replicated, "every storage node has caught up", timeout_seconds)


def restart_storage_node(cluster: Cluster, name: str, timeout_seconds: float = 60) -> None:
    """Returns once the new process has registered, so that `status` describes it."""
    message = "storage node has registered"
    previous_count = cluster.read_log(name).count(message)
    cluster.restart_process(name)
    wait_until(
        lambda: cluster.read_log(name).count(message) > previous_count,
        f"{name} registers",
        timeout_seconds,
    )


def move_to_small_disk(cluster: Cluster, name: str) -> Path:
    """Restarts a node on an empty tmpfs in its own mount namespace, and returns a path to that."""
    process = cluster.get_process(name)
    script = 'mount -t tmpfs -o size=256m,mode=0700 disk "$0" && exec "$@"'
    wrapper = ["unshare", "--map-root-user", "--mount", "sh", "-c", script, process["data_dir"]]
    process["command"] = wrapper + process["command"]
    restart_storage_node(cluster, name)
    wait_for_replication(cluster)
    return Path(f"/proc/{process['pid']}/root{process['data_dir']}")


def fill_disk(directory: Path) -> None:
    """Allocates all free space of a small disk to the file `ballast`."""
    with (directory / "ballast").open("wb") as file:

        def allocate_free_space() -> bool:
            try:
                os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(directory).free)
            except OSError as error:
                # The node may have written since the free space was read.
                if error.errno != errno.ENOSPC:
                    raise
                file.truncate(0)
                return False
            return True

        wait_until(allocate_free_space, "the disk is full")
