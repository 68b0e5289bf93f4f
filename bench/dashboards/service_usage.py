"""A query service's cache hit rate, CPU time and peak memory during each step."""

import contextlib
import os
import threading
import time
from collections import Counter
from typing import Any, Self

import psutil

from bench.measure import compute_ratio
from harness.cluster import fetch_metrics

SAMPLE_INTERVAL_SECONDS = 0.5


class ServiceSampler:
    def __init__(self, metrics_uri: str | None, process_id: int | None) -> None:
        self.metrics_uri = metrics_uri
        self.root = psutil.Process(process_id) if process_id else None
        self.peak_bytes = 0
        self.counters: Counter[str] = Counter()
        self.is_stopped = threading.Event()

    def __enter__(self) -> Self:
        threading.Thread(target=self.sample_memory, daemon=True).start()
        return self

    def __exit__(self, *_: object) -> None:
        self.is_stopped.set()

    def list_processes(self) -> list[psutil.Process]:
        return [self.root, *self.root.children(recursive=True)] if self.root else []

    def read_cpu_seconds(self) -> float:
        """Includes the engines that have ended."""
        seconds = 0.0
        for process in self.list_processes():
            with contextlib.suppress(psutil.NoSuchProcess):
                seconds += sum(process.cpu_times()[:4])
        return seconds

    def sample_memory(self) -> None:
        while not self.is_stopped.wait(SAMPLE_INTERVAL_SECONDS):
            with contextlib.suppress(psutil.NoSuchProcess):
                resident_bytes = sum(process.memory_info().rss for process in self.list_processes())
                self.peak_bytes = max(self.peak_bytes, resident_bytes)

    def read_counters(self) -> Counter[str]:
        counters = {
            "seconds": time.time(),
            "cpu_seconds": self.read_cpu_seconds(),
        }
        if self.metrics_uri:
            counters |= fetch_metrics(self.metrics_uri, os.environ["PAGELAYER_TOKEN"])
        return Counter(counters)

    def create_report(self) -> dict[str, Any]:
        """Covers the time since the previous call."""
        previous, self.counters = self.counters, self.read_counters()
        increases = self.counters - previous
        peak_bytes, self.peak_bytes = self.peak_bytes, 0
        report: dict[str, Any] = {}
        if self.root:
            report["service_cores"] = compute_ratio(increases["cpu_seconds"], increases["seconds"])
            report["service_peak_mb"] = peak_bytes // 10**6
        if self.metrics_uri:
            report["cache_hit_rate"] = compute_hit_rate(increases)
        return report


def compute_hit_rate(increases: Counter[str]) -> float:
    hit_count, miss_count = (
        sum(value for series, value in increases.items() if series.startswith(name))
        for name in ["pagelayer_query_cache_hits_total", "pagelayer_query_cache_misses_total"]
    )
    return round(hit_count / max(1, hit_count + miss_count), 3)
