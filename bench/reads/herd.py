"""Counts the storage reads for each new page when many mounts follow one database under load.

After each seal, one dashboard runs on every mount. A few processes take the mounts in turn, so a
refresh's time is its service time, not the time since the publication.
"""

import argparse
import time
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from bench.freight import clients
from bench.freight.dashboards import draw_dashboard
from bench.freight.records import Emit, Refresh
from bench.freight.systems import FileSource
from bench.freight.workload import Workload
from bench.measure import compute_ratio
from bench.reads.load import FreightLoad, print_figures, summarize_refreshes
from bench.workers import Period, Task
from harness import Cluster

STRATEGIES = {
    "no_prefetch": ["--no-peers", "--prefetch-size=0"],
    "from_storage": ["--no-peers"],
    "peers": [],
    # Every 30th mount is paused, and as many are killed, during the run.
    "peers_with_faults": [],
}
# Small, so that hundreds of mounts fit in one machine's memory.
CACHE_ARGUMENTS = ["--memory-cache-size=160MiB", "--disk-cache-size=0", "--kernel-cache=off"]
READER_PROCESS_COUNT = 12
FAULT_STEP = 30
# Until then the mounts fill their caches and learn about each other.
WARM_UP_SECONDS = 12
SETTLING_SECONDS = 4


class Counters(NamedTuple):
    time: float
    snapshot_id: int
    read_page_count: float
    read_bytes: float
    written_page_count: float


def refresh_after_each_seal(
    emit: Emit, period: Period, sources: Sequence[FileSource], workload: Workload, seed: int
) -> None:
    generator = np.random.default_rng(seed)
    while time.time() < period.end_time:
        snapshot_id = sources[0].read_latest_snapshot_id()
        for source in sources:
            dashboard = draw_dashboard(workload, generator, 0)
            emit(clients.time_refresh(source, workload, dashboard, "first_after_seal", time.time()))
        clients.wait_for_publication(sources[0], snapshot_id, period.end_time)


def measure_strategy(strategy: str, mount_count: int, duration_seconds: float) -> None:
    arguments = [f"--mount-arg={one}" for one in [*CACHE_ARGUMENTS, *STRATEGIES[strategy]]]
    with Cluster(*arguments, database="freight", mounts=mount_count) as cluster:
        names, storage_names = map(cluster.get_process_names, ["mount", "storage"])
        has_faults = strategy == "peers_with_faults"
        paused_names, killed_names = (names[start::FAULT_STEP] * has_faults for start in (1, 2))
        live_names = [name for name in names if name not in paused_names + killed_names]
        load = FreightLoad(cluster, Workload(history_seconds=5))
        live_sources = [load.create_source(names.index(name), 1) for name in live_names]
        tasks = [
            Task(
                refresh_after_each_seal,
                (live_sources[index::READER_PROCESS_COUNT], load.workload, index),
            )
            for index in range(READER_PROCESS_COUNT)
        ]
        for index in range(mount_count):
            cluster.endpoints.get_database_path(mount_index=index).open("rb").close()

        def read_counters() -> Counters:
            def sum_storage_metric(name: str, node_count: int = len(storage_names)) -> float:
                return cluster.sum_metric(f"pagelayer_storage_{name}", *storage_names[:node_count])

            return Counters(
                time.time(),
                live_sources[0].read_latest_snapshot_id(),
                sum_storage_metric("read_pages_total"),
                sum_storage_metric("read_bytes_total"),
                # Each of the three nodes holds every page.
                sum_storage_metric("pages", 1) + sum_storage_metric("freed_pages_total", 1),
            )

        # Each sample is taken between two seals, when no page is on its way.
        samples: list[Counters] = []
        publications: dict[int, float] = {}

        def sample_counters(period: Period) -> None:
            snapshot_id, now = live_sources[0].read_latest_snapshot_id(), time.time()
            is_settled = now > publications.setdefault(snapshot_id, now) + SETTLING_SECONDS
            is_new = not samples or samples[-1].snapshot_id < snapshot_id
            if (
                is_settled
                and is_new
                and period.start_time + WARM_UP_SECONDS < now < period.end_time
            ):
                samples.append(read_counters())
                if len(samples) == 1:
                    for name in paused_names:
                        cluster.pause_process(name)
                    for name in killed_names:
                        cluster.kill_process(name)

        result = load.run(tasks, WARM_UP_SECONDS + duration_seconds, sample_counters)
        hedge_count = cluster.sum_metric("pagelayer_mount_peer_hedges_total", *live_names)
        prefetch_seconds, prefetch_count = (
            cluster.sum_metric(f"pagelayer_mount_prefetch_duration_seconds_{name}", *live_names)
            for name in ("sum", "count")
        )
    change = Counters(*np.subtract(samples[-1], samples[0]).tolist())
    refreshes = [one for one in result.select(Refresh) if one.scheduled_at > samples[0].time]
    print_figures(
        result,
        strategy=strategy,
        mounts=mount_count,
        seals=change.snapshot_id,
        reads_per_new_page=round(change.read_page_count / change.written_page_count, 2),
        storage_mb_per_seal=round(change.read_bytes / change.snapshot_id / 1e6),
        mean_prefetch_seconds=compute_ratio(prefetch_seconds, prefetch_count),
        hedges=hedge_count,
        refresh=summarize_refreshes(refreshes),
    )


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m bench.reads.herd", description=__doc__)
    parser.add_argument("--mounts", type=int, nargs="+", default=[60, 300])
    parser.add_argument("--strategies", nargs="+", default=list(STRATEGIES), choices=STRATEGIES)
    parser.add_argument("--duration", type=float, default=45, help="seconds")
    arguments = parser.parse_args()
    for mount_count in arguments.mounts:
        for strategy in arguments.strategies:
            measure_strategy(strategy, mount_count, arguments.duration)


if __name__ == "__main__":
    main()
