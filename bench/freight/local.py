"""A whole run on one machine, against a cluster that the run starts."""

import contextlib
import dataclasses
import os
import sys
import time
from collections.abc import Iterator, Mapping, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path

import numpy as np
import psutil

from bench.freight import clients, observers
from bench.freight.dashboards import draw_dashboard
from bench.freight.host import HostOptions, create_pagelayer_tasks, run_host
from bench.freight.records import ProcessSample, Record, Refresh, Result, Snapshot
from bench.freight.systems import FileSource, GatewaySink
from bench.measure import sleep_until
from bench.workers import Period
from harness import Cluster, wait_until

# One mount serves the observers and one the cold refreshes, so that neither warms a reader's cache.
AUXILIARY_MOUNT_COUNT = 2
COLD_REFRESH_INTERVAL_SECONDS = 7


def sample_processes(process_trees: Mapping[str, Sequence[psutil.Process]]) -> Iterator[Record]:
    """Samples each tree's root under its own name, and the root's descendants together."""
    for name, tree in process_trees.items():
        for label, processes in [(name, tree[:1]), (f"{name} children", tree[1:])]:
            with contextlib.suppress(psutil.NoSuchProcess):
                if processes:
                    yield ProcessSample(
                        label,
                        time.time(),
                        sum(process.memory_info().rss for process in processes),
                        sum(sum(process.cpu_times()[:2]) for process in processes),
                    )


def time_cold_refreshes(
    cluster: Cluster, mount_name: str, source: FileSource, options: HostOptions, period: Period
) -> list[Refresh]:
    """Restarts a mount with an empty cache before each refresh."""
    generator = np.random.default_rng(options.workload.seed)
    refreshes: list[Refresh] = []
    while time.time() + COLD_REFRESH_INTERVAL_SECONDS < period.end_time:
        cluster.terminate_process(mount_name)
        sleep_until(time.time() + COLD_REFRESH_INTERVAL_SECONDS - 1)
        cluster.wipe_process(mount_name)
        cluster.restart_process(mount_name)
        wait_until(lambda: os.path.ismount(source.directory.parent), f"{mount_name} is mounted")
        dashboard = draw_dashboard(options.workload, generator, 0)
        refreshes.append(
            clients.time_refresh(source, options.workload, dashboard, "cold_host", time.time())
        )
    return refreshes


def load_history(cluster: Cluster, options: HostOptions) -> GatewaySink:
    """Creates and seals the tables, and returns a sink for the active gateway."""
    sink = GatewaySink(cluster.endpoints, cluster.get_active_gateway_index())
    row_count = sum(job.history_row_count for job in options.workload.jobs)
    print(f"loading {row_count:,} rows of history", file=sys.stderr)
    clients.create_tables(sink, options.workload)
    cluster.seal()
    return sink


def run_on_cluster(
    cluster: Cluster, sink: GatewaySink, options: HostOptions, has_auxiliary_mounts: bool = True
) -> Result:
    """Without auxiliary mounts, no cold refresh is timed and the observers use the first mount."""
    endpoints = cluster.endpoints
    sources = [
        options.create_file_source(mount / endpoints.database, endpoints.database)
        for mount in endpoints.mounts
    ]
    names = cluster.get_process_names()
    observer_source, cold_source, cold_mount_name = sources[0], None, ""
    if has_auxiliary_mounts:
        *sources, observer_source, cold_source = sources
        cold_source = dataclasses.replace(cold_source, is_long_lived=False)
        cold_mount_name = cluster.get_process_names("mount")[-1]
        names.remove(cold_mount_name)
    process_trees: dict[str, list[psutil.Process]] = {}
    cold_refreshes: list[Future[list[Refresh]]] = []
    config_path = Path(cluster.description["config"])

    def sample(period: Period) -> list[Record]:
        if not process_trees:
            process_trees.update({name: cluster.get_process_tree(name) for name in names})
            if cold_source and options.reader_count:
                arguments = (cluster, cold_mount_name, cold_source, options, period)
                cold_refreshes.append(executor.submit(time_cold_refreshes, *arguments))
        return list(sample_processes(process_trees)) if time.time() < period.end_time else []

    with (
        ThreadPoolExecutor(1) as executor,
        create_pagelayer_tasks(options, sink, sources, observer_source, config_path) as tasks,
    ):
        result = run_host(options, tasks, sample)
        for future in cold_refreshes:
            result.records += future.result()
    audit_final_snapshot(cluster, observer_source, result)
    return result


def audit_final_snapshot(cluster: Cluster, source: FileSource, result: Result) -> None:
    """Seals, and checks every row of every table. The snapshot must hold all writes."""
    requested_at = time.time()
    snapshot_id = cluster.seal()
    checked_counts = [0] * result.workload.job_count
    row_counts = observers.audit_snapshot(
        result.records.append, source, result.workload, snapshot_id, checked_counts
    )
    size_bytes = cluster.endpoints.get_database_path(snapshot_id).stat().st_size
    result.records.append(Snapshot(snapshot_id, requested_at, size_bytes, row_counts))


def measure_storage_bytes(cluster: Cluster) -> int:
    total_bytes = 0
    for name in cluster.get_process_names("storage"):
        for path in Path(cluster.get_process(name)["data_dir"]).rglob("*"):
            with contextlib.suppress(FileNotFoundError):
                total_bytes += path.stat().st_blocks * 512
    return total_bytes
