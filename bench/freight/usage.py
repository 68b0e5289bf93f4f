"""What a machine and its pagelayer process did during the period."""

import contextlib
import re
import socket
import time
from collections import Counter
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from typing import Any

import psutil

from bench.freight.records import Emit, ProcessSample, Usage
from bench.measure import compute_ratio, sleep_until
from bench.workers import Period
from harness.cluster import fetch_metrics

SAMPLE_INTERVAL_SECONDS = 5
REPLICA_COUNT = 3
# A storage node's count of written pages is the sum of these series.
WRITTEN_PAGES = "storage_written_pages"
WRITTEN_PAGE_SERIES = ["pagelayer_storage_pages", "pagelayer_storage_freed_pages_total"]


@dataclass(frozen=True)
class UsageOptions:
    # Machines with the same label are summarized together.
    label: str
    metrics_uris: Sequence[str]
    token: str


def get_storage_reads_by_cause(counters: Mapping[str, float]) -> dict[str, float]:
    """Takes mounts' counters, named without `pagelayer_`."""
    reads = {
        match[1]: value
        for series, value in sorted(counters.items())
        if (match := re.fullmatch(r'mount_storage_pages_total{.*cause="(\w+)".*}', series))
    }
    # Second requests for a page, because a replica was slow.
    hedge_count = counters.get("client_hedged_reads_total")
    return reads | ({"slow_replica": hedge_count} if reads and hedge_count else {})


def summarize_caches(counters: Mapping[str, float]) -> dict[str, Any]:
    """Takes the sums over all hosts. Reads by scans are among the causes, and in `all`."""

    def sum_series(name: str) -> float:
        return sum(value for series, value in counters.items() if series.startswith(name))

    def compute_hit_rate(prefix: str) -> float | None:
        hit_count = sum_series(f"{prefix}_hits_total")
        return compute_ratio(hit_count, hit_count + sum_series(f"{prefix}_misses_total"))

    reads = {"all": sum_series("storage_read_pages_total"), **get_storage_reads_by_cause(counters)}
    new_page_count = counters.get(WRITTEN_PAGES, 0) / REPLICA_COUNT
    return {
        "mount_hit_rate": compute_hit_rate("mount_read"),
        "result_hit_rate": compute_hit_rate("query_cache"),
        "storage_reads_per_new_page": {
            cause: compute_ratio(count, new_page_count) for cause, count in reads.items() if count
        },
    }


def sample_pagelayer_processes(name: str) -> ProcessSample:
    """Sums over the role's process and its children."""
    processes = [
        process.info
        for process in psutil.process_iter(["name", "cpu_times", "memory_info"])
        if all(process.info.values()) and process.info["name"].startswith("pagelayer")
    ]
    return ProcessSample(
        name,
        time.time(),
        sum(process["memory_info"].rss for process in processes),
        sum(sum(process["cpu_times"][:2]) for process in processes),
    )


def read_counters(emit: Emit, options: UsageOptions) -> Counter[str]:
    sample = sample_pagelayer_processes(f"{options.label} {socket.gethostname()}")
    emit(sample)
    cpu_times = psutil.cpu_times()
    counters = {
        "machine_cpu_seconds": sum(cpu_times) - cpu_times.idle - cpu_times.iowait,
        "pagelayer_cpu_seconds": sample.cpu_seconds,
    }
    for uri in options.metrics_uris:
        # The process may be down.
        with contextlib.suppress(OSError):
            for series, value in fetch_metrics(uri, options.token).items():
                if series.partition("{")[0].endswith("_total"):
                    name = series.removeprefix("pagelayer_")
                    counters[name] = counters.get(name, 0) + value
                if series in WRITTEN_PAGE_SERIES:
                    counters[WRITTEN_PAGES] = counters.get(WRITTEN_PAGES, 0) + value
    return Counter(counters)


def measure_usage(emit: Emit, period: Period, options: UsageOptions) -> None:
    """Sums the counters' increases, so that a restart, which resets them, loses one interval."""
    sleep_until(period.start_time)
    previous = read_counters(emit, options)
    increases: Counter[str] = Counter()
    while time.time() < period.end_time:
        sleep_until(min(time.time() + SAMPLE_INTERVAL_SECONDS, period.end_time))
        current = read_counters(emit, options)
        increases += current - previous
        previous = Counter({**previous, **current})
    emit(Usage(options.label, socket.gethostname(), dict(increases)))
