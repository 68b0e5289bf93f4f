"""Times single reads of new pages while other mounts are dead, paused or slow. Needs root.

Prefetch and read-ahead are off, so every read waits for the tree of mounts. Each fault starts just
before the reads, in a new cluster, so no mount knows of it in advance.
"""

import argparse
import json
import os
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from bench.measure import summarize_latencies
from bench.reads import network
from harness import Cluster, wait_until

FAULTS = ["none", "one_killed", "one_paused", "one_slow", "all_others_paused"]
MOUNT_ARGUMENTS = [
    "--prefetch-size=0",
    "--read-ahead-size=0",
    "--kernel-cache=off",
    "--memory-cache-size=256MiB",
    "--disk-cache-size=0",
]
HEADER_BYTES, BLOCK_BYTES = 3 * 4096, 256 * 1024
PROBE_BLOCK_COUNT = 48
SLOW_MEGABYTES_PER_SECOND = 0.5


def time_block_reads(path: Path, block_ids: range) -> list[tuple[float, int]]:
    """Returns each block's read time, and the hash of its bytes."""
    reads = []
    with path.open("rb", buffering=0) as file:
        for block_id in block_ids:
            started_at = time.perf_counter()
            block = os.pread(file.fileno(), BLOCK_BYTES, HEADER_BYTES + block_id * BLOCK_BYTES)
            reads.append((time.perf_counter() - started_at, hash(block)))
    return reads


def measure_fault(fault: str, mount_count: int, reader_count: int, row_count: int) -> None:
    arguments = [f"--mount-arg={one}" for one in MOUNT_ARGUMENTS]
    with Cluster(*arguments, mounts=mount_count, seal_interval="1h") as cluster:
        names = cluster.get_process_names("mount")
        for index in range(mount_count):
            cluster.endpoints.get_database_path(mount_index=index).open("rb").close()
        wait_until(
            lambda: (
                cluster.sum_metric("pagelayer_mount_peers", *names)
                == mount_count * (mount_count - 1)
            ),
            "the mounts know each other",
        )
        cluster.execute(f"CREATE TABLE t AS SELECT hash(i) AS a FROM range({row_count}) t(i)")
        snapshot_id = cluster.seal()
        paths = [
            cluster.endpoints.get_database_path(snapshot_id, one) for one in range(reader_count)
        ]
        # The first blocks show which mount is on the readers' paths in the most trees.
        for path in paths:
            time_block_reads(path, range(PROBE_BLOCK_COUNT))
        busiest_name = max(
            names[reader_count:],
            key=lambda name: cluster.sum_metric("pagelayer_mount_peer_served_pages_total", name),
        )
        block_ids = range(PROBE_BLOCK_COUNT, paths[0].stat().st_size // BLOCK_BYTES)
        if fault == "one_killed":
            cluster.kill_process(busiest_name)
        elif fault == "one_paused":
            cluster.pause_process(busiest_name)
        elif fault == "one_slow":
            network.limit_processes(cluster, [busiest_name], SLOW_MEGABYTES_PER_SECOND)
        elif fault == "all_others_paused":
            for name in names[reader_count:]:
                cluster.pause_process(name)
        with ThreadPoolExecutor(reader_count) as executor:
            results = list(executor.map(time_block_reads, paths, [block_ids] * reader_count))
        network.limit_links([], 0)
    if len({tuple(block_hash for _, block_hash in reads) for reads in results}) != 1:
        raise SystemExit("the mounts returned different bytes")
    durations = [duration for reads in results for duration, _ in reads]
    delayed_count = sum(duration >= 0.1 for duration in durations)
    figures = {"fault": fault, "over_100_ms": delayed_count, **summarize_latencies(durations)}
    print(json.dumps(figures), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m bench.reads.failed_peers", description=__doc__)
    parser.add_argument("--mounts", type=int, default=24)
    parser.add_argument("--readers", type=int, default=4, help="mounts that read, all at once")
    parser.add_argument("--rows", type=int, default=10_000_000, help="8 bytes each")
    parser.add_argument("--faults", nargs="+", default=FAULTS, choices=FAULTS)
    arguments = parser.parse_args()
    network.enter_network_namespace()
    for fault in arguments.faults:
        measure_fault(fault, arguments.mounts, arguments.readers, arguments.rows)


if __name__ == "__main__":
    main()
