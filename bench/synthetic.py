"""What the benchmarks on a database of generated pages share."""

import json
import os
import struct
import subprocess
import time
from pathlib import Path
from typing import Any

import duckdb

from harness import Cluster, wait_until
from harness.storage import wait_for_replication
from harness.tools import get_binary_path

BLOCK_BYTES = 256 * 1024
SMALL_PAGE_BYTES = 16
HEADER_PAGE_BYTES = 4096
HEADER_BYTES = 3 * HEADER_PAGE_BYTES
APPEND_PAGE_COUNT = 1_000_000
SEAL_PAGE_COUNT = 400
WARM_UP_SEAL_COUNT = 4
DATABASE_NAME = "synthetic"
LONG_TIMEOUT_SECONDS = 1800
# The scrubber's CPU time depends on its rate alone, and would hide the figures.
SLOW_SCRUB_ARGUMENT = "--storage-arg=--scrub-rate=64KiB"

Report = dict[str, Any]


class SyntheticDatabase:
    """Drives `pagelayer-synthetic`, which ends with the cluster's directory or its input."""

    def __init__(self, cluster: Cluster, page_bytes: int) -> None:
        self.cluster, self.page_count = cluster, 0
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

    def fill(self, page_count: int) -> None:
        while self.page_count < page_count:
            added_count = max(APPEND_PAGE_COUNT, self.page_count // 2)
            added_count = min(added_count, page_count - self.page_count)
            self.run_command("append", added_count)
            self.page_count += added_count
        # The first small seals start the merge of the large layers, which is a cost of loading.
        for _ in range(WARM_UP_SEAL_COUNT):
            self.run_command("overwrite", SEAL_PAGE_COUNT)
        wait_until_idle(self.cluster)

    def hand_over_to_gateways(self) -> None:
        """Turns the pages into the tail of a real DuckDB file, to which the gateways then write."""
        path = self.cluster.directory / "prefix.duckdb"
        create_duckdb_file(path, self.page_count)
        self.run_command("install", path)
        switch_database(self.cluster)


def create_duckdb_file(path: Path, block_count: int) -> None:
    """Writes a small database whose headers claim that `block_count` blocks are in use."""
    with duckdb.connect(path) as connection:
        connection.execute("CREATE TABLE marker AS SELECT 42 AS value")
    data = bytearray(path.read_bytes())
    for offset in [HEADER_PAGE_BYTES, 2 * HEADER_PAGE_BYTES]:
        struct.pack_into("<Q", data, offset + 32, block_count)
        checksum = 5381
        for (word,) in struct.iter_unpack("<Q", data[offset + 8 : offset + HEADER_PAGE_BYTES]):
            checksum ^= word * 0xBF58476D1CE4E5B9 % 2**64
        struct.pack_into("<Q", data, offset, checksum)
    path.write_bytes(data)


def switch_database(cluster: Cluster) -> None:
    """Makes the gateways, the harness and the commands use the generated database."""
    old_line = f'database = "{cluster.description["database"]}"'
    for path in Path(cluster.description["config"]).parent.glob("*.toml"):
        path.write_text(path.read_text().replace(old_line, f'database = "{DATABASE_NAME}"'))
    cluster.description["database"] = DATABASE_NAME
    names = cluster.get_process_names("gateway")
    for name in names:
        cluster.restart_process(name)
    wait_until(lambda: cluster.get_status()["active_gateway"] in names, "a gateway takes over")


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
        # Longer than the delay before garbage is freed.
        time.sleep(8)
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
