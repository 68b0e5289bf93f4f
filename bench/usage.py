"""CPU time, peak memory and counters of a query host's processes during each phase."""

import contextlib
import os
import re
import time
from collections import Counter, defaultdict
from collections.abc import Iterator, Mapping, Sequence

import psutil

from bench.measure import Report
from bench.workers import call_periodically
from harness.cluster import fetch_metrics

STAGE_PATTERN = re.compile(r"(stage_microseconds|timed_requests)_total{")


def read_busy_cpu_seconds() -> float:
    """Counts only the cores on which this process may run."""
    all_times = psutil.cpu_times(percpu=True)
    core_times = [all_times[index] for index in os.sched_getaffinity(0)]
    return float(sum(sum(times) - times.idle - times.iowait for times in core_times))


def subtract_counters(current: dict[str, float], previous: dict[str, float]) -> dict[str, float]:
    """Omits the counters that did not grow, such as those of a restarted process."""
    increases = {name: value - previous.get(name, 0) for name, value in current.items()}
    return {name: value for name, value in increases.items() if value > 0}


def summarize_stages(increases: Mapping[str, float]) -> dict[str, dict[str, float]]:
    """For each class of requests, returns their count and the mean milliseconds of each stage."""
    totals: dict[str, dict[str, float]] = defaultdict(lambda: defaultdict(float))
    for series, value in increases.items():
        if STAGE_PATTERN.search(series):
            labels = dict(re.findall(r'(\w+)="([^"]*)"', series))
            totals[labels["below"]][labels.get("stage", "count")] += value
    return {
        f"below {bound} s": {
            "count": count,
            **{
                stage: milliseconds
                for stage, total in sorted(stages.items())
                if (milliseconds := round(total / count / 1000, 2))
            },
        }
        for bound, stages in sorted(totals.items())
        if (count := stages.pop("count", 0))
    }


class UsageSampler(contextlib.ExitStack):
    """`load_generator` is this process, which includes an embedded system."""

    def __init__(
        self,
        service_process_ids: Sequence[int] = (),
        mount_process_ids: Sequence[int] = (),
        metrics_uris: Sequence[str] = (),
        token: str = "",
        interval_seconds: float = 2,
    ) -> None:
        super().__init__()
        # A process id, its label, and the label of its descendants.
        self.roots = [(process_id, "service", "engines") for process_id in service_process_ids]
        self.roots += [(process_id, "mount", "mount") for process_id in mount_process_ids]
        self.metrics_uris, self.token = metrics_uris, token
        self.peak_bytes: Counter[str] = Counter()
        self.cpu_seconds: dict[str, float] = {}
        self.counters: dict[str, float] = {}
        self.reported_at = time.time()
        self.enter_context(call_periodically(self.sample_memory, interval_seconds))

    def list_processes(self) -> Iterator[tuple[psutil.Process, str, str | None]]:
        yield psutil.Process(), "load_generator", None
        for process_id, label, child_label in self.roots:
            with contextlib.suppress(psutil.NoSuchProcess):
                yield (root := psutil.Process(process_id)), label, child_label
                yield from ((child, child_label, child_label) for child in root.children(True))

    def sample_memory(self) -> None:
        resident_bytes: Counter[str] = Counter()
        for process, label, _ in self.list_processes():
            with contextlib.suppress(psutil.NoSuchProcess):
                resident_bytes[label] += process.memory_info().rss
        resident_bytes["service_and_engines"] = (
            resident_bytes["service"] + resident_bytes["engines"]
        )
        self.peak_bytes |= resident_bytes

    def read_cpu_seconds(self) -> dict[str, float]:
        """Includes the engines that have ended."""
        seconds = defaultdict(float, host=read_busy_cpu_seconds())
        for process, label, child_label in self.list_processes():
            with contextlib.suppress(psutil.NoSuchProcess):
                times = process.cpu_times()
                seconds[label] += times.user + times.system
                if child_label:
                    seconds[child_label] += times.children_user + times.children_system
        return seconds

    def read_metrics(self) -> dict[str, float]:
        """Sums each series over the services that are up."""
        totals: dict[str, float] = defaultdict(float)
        for uri in self.metrics_uris:
            with contextlib.suppress(OSError):
                for series, value in fetch_metrics(uri, self.token).items():
                    totals[series] += value
        return totals

    def read_gauge(self, name: str) -> float | None:
        values = [value for key, value in self.read_metrics().items() if key.split("{")[0] == name]
        return sum(values) if values else None

    def create_report(self) -> Report:
        """Covers the time since the previous call."""
        self.sample_memory()
        now, cpu_seconds = time.time(), self.read_cpu_seconds()
        counters = {
            series.removeprefix("pagelayer_query_"): value
            for series, value in self.read_metrics().items()
            if re.match(r"pagelayer_query_\w+_total\b", series)
        }
        counters["load_generator_disk_read_mb"] = psutil.Process().io_counters().read_bytes // 10**6
        used_seconds = subtract_counters(cpu_seconds, self.cpu_seconds)
        increases = subtract_counters(counters, self.counters)
        executions: dict[str, float] = defaultdict(float)
        for series, count in increases.items():
            if match := re.match(r'executions_total{.*execution="(\w+)"', series):
                executions[match[1]] += count
        elapsed_seconds, execution_count = now - self.reported_at, sum(executions.values())
        report = {
            "cores": {
                key: round(value / elapsed_seconds, 3) for key, value in used_seconds.items()
            },
            "cpu_seconds": {label: round(value, 2) for label, value in used_seconds.items()},
            "peak_mb": {label: value // 10**6 for label, value in self.peak_bytes.items()},
            "executions": {key: round(n / execution_count, 3) for key, n in executions.items()},
            "stage_ms": summarize_stages(increases),
            "counters": {
                series: round(value, 2)
                for series, value in increases.items()
                if not STAGE_PATTERN.search(series)
            },
        }
        self.reported_at, self.cpu_seconds, self.counters = now, cpu_seconds, counters
        self.peak_bytes = Counter()
        return report
