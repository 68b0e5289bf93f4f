"""Compares the values of `--kernel-cache` on dashboards, under load.

All modes run at the same time, each on cores of its own that its mount and its readers share.
"""

import argparse
import os
from collections.abc import Sequence
from typing import Any

from bench.freight import clients
from bench.freight.records import Emit, Refresh
from bench.reads.load import FreightLoad, print_figures, summarize_refreshes
from bench.reads.mounts import restart_empty_mount
from bench.workers import Period, Task
from harness import Cluster

MODES = ["per-snapshot", "off"]
READERS_PER_CORE = 3
SCAN_FRACTION = 0.05


def run_pinned_reader(
    emit: Emit, period: Period, label: str, cores: Sequence[int], *arguments: Any
) -> None:
    """Prefixes each refresh's category with `label`."""

    def emit_with_label(record: Any) -> None:
        is_refresh = isinstance(record, Refresh)
        emit(record._replace(category=f"{label} {record.category}") if is_refresh else record)

    os.sched_setaffinity(0, cores)
    clients.run_reader(emit_with_label, period, *arguments)


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m bench.reads.kernel_cache", description=__doc__)
    add = parser.add_argument
    add("--cores", type=int, nargs="+", default=[1, 2], help="one host of each size for each mode")
    add("--duration", type=float, default=200, help="seconds")
    add("--refresh-interval", type=float, default=0.6, help="seconds, for each reader")
    add("--long-lived", action="store_true")
    add("--mount-arg", default="--disk-cache-size=0")
    arguments = parser.parse_args()
    hosts = [(mode, core_count) for core_count in arguments.cores for mode in MODES]
    free_cores = sorted(os.sched_getaffinity(0))
    core_sets = [[free_cores.pop() for _ in range(core_count)] for _, core_count in hosts]
    os.sched_setaffinity(0, free_cores)
    options = clients.ReaderOptions(arguments.refresh_interval, SCAN_FRACTION, False)
    with Cluster(database="freight", mounts=len(hosts)) as cluster:
        load, tasks = FreightLoad(cluster), []
        for index, ((mode, core_count), cores) in enumerate(zip(hosts, core_sets, strict=True)):
            restart_empty_mount(
                cluster, index, f"--kernel-cache={mode} {arguments.mount_arg}", cores
            )
            source = load.create_source(index, min(4, core_count), arguments.long_lived)
            for reader_index in range(READERS_PER_CORE * core_count):
                reader_arguments = (source, None, load.workload, options, reader_index)
                tasks.append(
                    Task(run_pinned_reader, (f"{mode} {core_count}", cores, *reader_arguments))
                )
        result = load.run(tasks, arguments.duration)
    for mode, core_count in dict.fromkeys(hosts):
        refreshes = [
            one
            for one in result.select(Refresh)
            if one.category.startswith(f"{mode} {core_count} ")
        ]
        recent = [one for one in refreshes if one.dashboard[0] == "recent"]
        print_figures(
            result,
            mode=mode,
            cores=core_count,
            all=summarize_refreshes(refreshes),
            recent=summarize_refreshes(recent),
            first_after_seal=summarize_refreshes(
                [one for one in recent if "first" in one.category]
            ),
            scan=summarize_refreshes([one for one in refreshes if one.dashboard[0] == "scan"]),
        )


if __name__ == "__main__":
    main()
