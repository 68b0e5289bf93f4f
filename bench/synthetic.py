"""What the benchmarks on a database of generated pages share."""

import json
import os
import subprocess
import time
from typing import Any

from harness import Cluster, wait_until
from harness.storage import wait_for_replication
from harness.tools import get_binary_path

BLOCK_BYTES = 256 * 1024
DATABASE_NAME = "synthetic"
LONG_TIMEOUT_SECONDS = 1800
# The scrubber's CPU time depends on its rate alone, and would hide the figures.
SLOW_SCRUB_ARGUMENT = "--storage-arg=--scrub-rate=64KiB"

Report = dict[str, Any]


class SyntheticDatabase:
    """Drives `pagelayer-synthetic`, which ends with the cluster's directory or its input."""

    def __init__(self, cluster: Cluster, page_bytes: int) -> None:
        command = [
            str(get_binary_path().with_name("pagelayer-synthetic")),
            f"--config={cluster.description['config']}",
            f"--database={DATABASE_NAME}",
            f"--page-bytes={page_bytes}",
        ]
        self.process = subprocess.Popen(
            command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
        )

    def run_command(self, *words: object) -> Report:
        assert self.process.stdin and self.process.stdout
        print(*words, file=self.process.stdin, flush=True)
        return dict(json.loads(self.process.stdout.readline()))


def get_cpu_seconds(cluster: Cluster, *names: str) -> float:
    processes = (process for name in names for process in cluster.get_process_tree(name))
    return sum(sum(process.cpu_times()[:2]) for process in processes)


def get_memory_mb(cluster: Cluster, name: str) -> int:
    """The resident memory of a process and its children."""
    processes = cluster.get_process_tree(name)
    return round(sum(process.memory_info().rss for process in processes) / 1e6)


def wait_until_idle(cluster: Cluster) -> None:
    """Waits for reconciliation and compaction, which run on the storage nodes."""
    names = cluster.get_process_names("storage")

    def is_idle() -> bool:
        cpu_seconds = get_cpu_seconds(cluster, *names)
        time.sleep(3)
        return get_cpu_seconds(cluster, *names) - cpu_seconds < 0.5

    wait_until(is_idle, "the storage nodes are idle", LONG_TIMEOUT_SECONDS)
    wait_for_replication(cluster, LONG_TIMEOUT_SECONDS)


def restart_node(cluster: Cluster, name: str, wipes_disk: bool) -> Report:
    """Restarts a node with a cold page cache, and times its registration and its catching up."""

    def get_state() -> str:
        return str(next(n["state"] for n in cluster.get_status()["nodes"] if n["name"] == name))

    if wipes_disk:
        cluster.wipe_process(name)
    cluster.kill_process(name)
    for entry in os.scandir(cluster.get_process(name)["data_dir"]):
        with open(entry.path, "rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    wait_until(lambda: get_state() == "down", f"{name} is down")
    started_at = time.monotonic()
    cluster.restart_process(name)
    wait_until(lambda: get_state() != "down", f"{name} serves", LONG_TIMEOUT_SECONDS)
    serving_seconds = time.monotonic() - started_at
    wait_for_replication(cluster, LONG_TIMEOUT_SECONDS)
    return {
        "serving_seconds": round(serving_seconds, 2),
        "caught_up_seconds": round(time.monotonic() - started_at, 2),
        "memory_mb": get_memory_mb(cluster, name),
    }
