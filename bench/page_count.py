"""Measures what could grow with the page count. docs/benchmarks.md describes the method.

Each page stores 16 bytes but stands for a block of 256 KiB, so 8.4 million are a file of 2.2 TB.
"""

import argparse
import json
import os
import random
import statistics
import time

from bench import failover
from bench.freight.workload import Workload
from bench.synthetic import (
    BLOCK_BYTES,
    HEADER_BYTES,
    LONG_TIMEOUT_SECONDS,
    SEAL_PAGE_COUNT,
    SLOW_SCRUB_ARGUMENT,
    SMALL_PAGE_BYTES,
    Report,
    SyntheticDatabase,
    get_cpu_seconds,
    get_memory_mb,
    restart_node,
)
from harness import Cluster, wait_until

SEAL_COUNT = 40
MOUNT_START_COUNT = 5
RANDOM_READ_COUNT = 30_000
MOUNT_CACHE_MB = 64


def measure_seals(cluster: Cluster, database: SyntheticDatabase) -> Report:
    names = cluster.get_process_names("storage")
    cpu_seconds = get_cpu_seconds(cluster, *names)
    entry_count = cluster.sum_metric("pagelayer_storage_reconciled_entries_total", *names)
    seal_seconds = []
    for _ in range(SEAL_COUNT):
        seal_seconds.append(database.run_command("overwrite", SEAL_PAGE_COUNT)["seconds"])
        time.sleep(0.5)
    cpu_seconds = get_cpu_seconds(cluster, *names) - cpu_seconds
    entry_count = (
        cluster.sum_metric("pagelayer_storage_reconciled_entries_total", *names) - entry_count
    )
    return {
        "seal_p50_ms": round(statistics.median(seal_seconds) * 1000, 1),
        "node_cpu_ms_per_seal": round(cpu_seconds / len(names) / SEAL_COUNT * 1000, 1),
        "node_entries_per_seal": round(entry_count / len(names) / SEAL_COUNT),
    }


def time_first_read(cluster: Cluster, offset: int) -> float:
    """Times a new mount with empty caches, from the start of its process to its first bytes."""
    cluster.terminate_process("mount-0")
    cluster.wipe_process("mount-0")
    path = cluster.endpoints.get_database_path()
    started_at = time.monotonic()
    cluster.restart_process("mount-0")
    wait_until(path.exists, "the mount serves", interval_seconds=0.002)
    with path.open("rb", buffering=0) as file:
        assert any(os.pread(file.fileno(), SMALL_PAGE_BYTES, offset))
    return time.monotonic() - started_at


def measure_mount(cluster: Cluster, page_count: int) -> Report:
    generator = random.Random(0)

    def select_offset() -> int:
        return HEADER_BYTES + generator.randrange(page_count) * BLOCK_BYTES

    durations = [time_first_read(cluster, select_offset()) for _ in range(MOUNT_START_COUNT)]
    initial_memory_mb = get_memory_mb(cluster, "mount-0")
    started_at = time.monotonic()
    with cluster.endpoints.get_database_path().open("rb", buffering=0) as file:
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_RANDOM)
        for _ in range(RANDOM_READ_COUNT):
            os.pread(file.fileno(), SMALL_PAGE_BYTES, select_offset())
    return {
        "first_read_ms": [round(seconds * 1000) for seconds in durations],
        "random_read_mean_ms": round((time.monotonic() - started_at) / RANDOM_READ_COUNT * 1000, 2),
        "initial_memory_mb": initial_memory_mb,
        "memory_mb_after_random_reads": get_memory_mb(cluster, "mount-0"),
    }


def measure_gateway_seals(cluster: Cluster) -> Report:
    assert cluster.execute("FROM marker") == [(42,)]
    cluster.execute("CREATE TABLE appended (value UBIGINT)")
    name, durations = cluster.get_active_gateway(), []
    cpu_seconds = get_cpu_seconds(cluster, name)
    for index in range(SEAL_COUNT):
        cluster.execute(f"INSERT INTO appended SELECT hash(range, {index}) FROM range(200000)")
        started_at = time.monotonic()
        cluster.seal()
        durations.append(time.monotonic() - started_at)
    assert cluster.query("SELECT count(*) FROM appended") == [(SEAL_COUNT * 200_000,)]
    return {
        "seal_p50_ms": round(statistics.median(durations) * 1000, 1),
        "cpu_ms_per_seal": round((get_cpu_seconds(cluster, name) - cpu_seconds) / SEAL_COUNT * 1e3),
        "memory_mb": get_memory_mb(cluster, name),
        "file_bytes": cluster.get_status()["size_bytes"],
    }


def measure_failovers(cluster: Cluster, failover_count: int) -> Report:
    arguments = argparse.Namespace(
        fault="kill-gateway",
        count=failover_count,
        interval=12,
        rows_per_second=Workload.rows_per_second,
        readers=2,
        seed=1,
    )
    report = failover.run_benchmark(cluster, arguments)
    violations = report["freight"]["first_violations"]
    return {"write_gaps_seconds": report["write_gaps_seconds"], "violations": violations}


def time_verification(cluster: Cluster) -> float:
    started_at = time.monotonic()
    cluster.run_cli("verify", timeout_seconds=LONG_TIMEOUT_SECONDS)
    return round(time.monotonic() - started_at, 1)


def run_benchmark(cluster: Cluster, page_count: int, failover_count: int) -> None:
    def print_result(name: str, result: object) -> None:
        print(json.dumps({name: result, "load_average": round(os.getloadavg()[0])}), flush=True)

    database = SyntheticDatabase(cluster, SMALL_PAGE_BYTES)
    names = cluster.get_process_names("storage")
    database.fill(page_count)
    print_result("random_overwrite_seals", measure_seals(cluster, database))
    print_result("storage_memory_mb", [get_memory_mb(cluster, name) for name in names])
    print_result("storage_restarts", [restart_node(cluster, name, False) for name in names])
    database.run_command("verify", 10_000)

    database.hand_over_to_gateways()
    print_result("mount", measure_mount(cluster, page_count))
    print_result("gateway", measure_gateway_seals(cluster))
    if failover_count:
        print_result("failover", measure_failovers(cluster, failover_count))
    print_result("verify_seconds", time_verification(cluster))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--pages", type=int, default=8_400_000)
    parser.add_argument("--failovers", type=int, default=5, help="gateway kills under full load")
    parser.add_argument(
        "--segment-size",
        default="128MiB",
        help="40KiB gives as many segment files as pages of 256 KiB would",
    )
    arguments = parser.parse_args()
    with Cluster(
        SLOW_SCRUB_ARGUMENT,
        f"--storage-arg=--segment-size={arguments.segment_size}",
        f"--mount-arg=--memory-cache-size={MOUNT_CACHE_MB}MB",
        publication_delay="0s",
    ) as cluster:
        run_benchmark(cluster, arguments.pages, arguments.failovers)


if __name__ == "__main__":
    main()
