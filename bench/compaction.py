"""Compares dashboard refreshes during merges of a whole large index with those between them.

The freight load runs on a database of generated pages. A merge counts from its start until the
storage nodes have read the new layer and freed the old one.
"""

import argparse
import dataclasses
import json
import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from bench.freight import clients, local
from bench.freight.host import HostOptions
from bench.freight.records import Refresh
from bench.freight.report import create_report
from bench.freight.workload import Workload
from bench.measure import compute_ratio, sleep_until, summarize_latencies
from bench.synthetic import SMALL_PAGE_BYTES, Report, SyntheticDatabase
from harness import Cluster, wait_until

CLIENT_START_SECONDS = 10
# The first seals are slower for other reasons.
WARM_UP_SECONDS = 20


def merge_and_collect(database: SyntheticDatabase) -> None:
    def count_freed_pages() -> float:
        return database.cluster.sum_metric("pagelayer_storage_freed_pages_total", "storage-0")

    # Another merge may replace one of the newest layers first.
    while database.run_command("merge")["error"]:
        pass
    # A layer has one chunk for each 512 entries.
    expected_count = count_freed_pages() + database.page_count / 512
    wait_until(lambda: count_freed_pages() >= expected_count, "the old layer is freed", 120, 0.25)


def alternate_merges(
    database: SyntheticDatabase, start: float, end: float
) -> list[tuple[float, float]]:
    """Returns the periods of the merges. Each is followed by an idle period of equal length."""
    periods = []
    while start < end:
        sleep_until(start)
        merge_and_collect(database)
        periods.append((start, time.time()))
        start += 2 * (time.time() - start)
    return periods


def run_benchmark(cluster: Cluster, arguments: argparse.Namespace) -> Report:
    database = SyntheticDatabase(cluster, SMALL_PAGE_BYTES)
    database.fill(arguments.pages)
    database.hand_over_to_gateways()
    options = HostOptions(
        workload=Workload(rows_per_second=arguments.rows_per_second, history_seconds=1),
        duration_seconds=WARM_UP_SECONDS + arguments.seconds,
        reader_count=arguments.readers,
        reader_options=clients.ReaderOptions(0.5, 0, False),
        reader_thread_count=2,
        is_long_lived=False,
        floor_directory=None,
    )
    sink = local.load_history(cluster, options)
    options = dataclasses.replace(options, start_time=time.time() + CLIENT_START_SECONDS)
    start = time.time() + CLIENT_START_SECONDS + WARM_UP_SECONDS
    with ThreadPoolExecutor(1) as executor:
        merges = executor.submit(alternate_merges, database, start, start + arguments.seconds)
        result = local.run_on_cluster(cluster, sink, options, has_auxiliary_mounts=False)

    latencies: dict[bool, list[float]] = {False: [], True: []}
    for refresh in result.select(Refresh):
        if refresh.scheduled_at >= start:
            is_merging = any(begin <= refresh.scheduled_at < end for begin, end in merges.result())
            latencies[is_merging].append(refresh.finished_at - refresh.scheduled_at)
    idle, merging = summarize_latencies(latencies[False]), summarize_latencies(latencies[True])
    return {
        "idle": idle,
        "merging": merging,
        "p99_ratio": compute_ratio(merging["p99_ms"], idle["p99_ms"]),
        "merge_seconds": [round(end - begin, 1) for begin, end in merges.result()],
        "violations": create_report(result)["first_violations"],
        "load_average": round(os.getloadavg()[0], 1),
    }


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--pages", type=int, default=8_400_000)
    parser.add_argument("--seconds", type=float, default=240)
    parser.add_argument("--rows-per-second", type=int, default=Workload.rows_per_second)
    parser.add_argument("--readers", type=int, default=8, help="each refreshes twice a second")
    arguments = parser.parse_args()
    with Cluster(retention="30s") as cluster:
        report = run_benchmark(cluster, arguments)
    print(json.dumps(report))
    return 1 if report["violations"] else 0


if __name__ == "__main__":
    sys.exit(main())
