"""Samples this host's CPU, disk, network, engine threads and metrics, as JSON lines.

The token for --metrics-uri is in PAGELAYER_TOKEN.
"""

import argparse
import contextlib
import gzip
import json
import os
import random
import time
from collections import Counter
from collections.abc import Sequence
from pathlib import Path

import psutil

from bench.usage import subtract_counters
from harness.cluster import fetch_metrics

GAUGES = ("query_running", "query_queued", "query_fill_pending_templates")


def count_engine_threads() -> Counter[str]:
    """Counts the threads that run or are runnable, and the others by their kernel function."""
    counts: Counter[str] = Counter()
    for process in psutil.process_iter(["name"]):
        if (process.info["name"] or "").startswith("pagelayer-engin"):
            with contextlib.suppress(OSError):
                for thread in Path(f"/proc/{process.pid}/task").iterdir():
                    state = (thread / "stat").read_text().rpartition(") ")[2][0]
                    if state == "R":
                        counts["runnable"] += 1
                    else:
                        counts[f"wait.{(thread / 'wchan').read_text()}"] += 1
    return counts


def read_host_counters(process_names: dict[int, str]) -> dict[str, float]:
    """Times are in seconds. A process's key is `process.PID.NAME`.

    `process_names` keeps each process's first name, because a new key would count its time again.
    """
    counters = {f"cpu.{name}": value for name, value in psutil.cpu_times()._asdict().items()}
    for name, interface in psutil.net_io_counters(pernic=True).items():
        counters[f"sent_bytes.{name}"] = interface.bytes_sent
        counters[f"received_bytes.{name}"] = interface.bytes_recv
    if disk := psutil.disk_io_counters():
        counters["disk.busy"] = disk.busy_time / 1000
        counters["disk.read_bytes"] = disk.read_bytes
        counters["disk.written_bytes"] = disk.write_bytes
    for resource in ("cpu", "io"):
        with contextlib.suppress(OSError):
            line = Path(f"/proc/pressure/{resource}").read_text().splitlines()[0]
            counters[f"pressure.{resource}"] = int(line.rpartition("=")[2]) / 10**6
    for process in psutil.process_iter(["name", "cpu_times", "cmdline"]):
        name, times, words = (process.info[key] for key in ("name", "cpu_times", "cmdline"))
        if process.pid == os.getpid():
            name = "sampler"
        elif name == "pagelayer" and words:
            name = next((word for word in words if word in ("mount", "query")), name)
        if times:
            name = process_names.setdefault(process.pid, name)
            counters[f"process.{process.pid}.{name}"] = times.user + times.system
    return counters


def read_metrics(uris: Sequence[str]) -> dict[str, float]:
    metrics: dict[str, float] = {}
    for uri in uris:
        with contextlib.suppress(OSError):
            metrics |= fetch_metrics(uri, os.environ["PAGELAYER_TOKEN"])
    return {series.removeprefix("pagelayer_"): value for series, value in metrics.items()}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output", type=Path, help="a file ending in .gz")
    parser.add_argument("--duration", type=float, required=True, help="seconds")
    parser.add_argument("--metrics-uri", action="append", default=[])
    arguments = parser.parse_args()
    end_time = time.time() + arguments.duration
    previous: dict[str, float] = {}
    process_names: dict[int, str] = {}
    with gzip.open(arguments.output, "wt") as file:
        while time.time() < end_time:
            metrics = read_metrics(arguments.metrics_uri)
            counters = read_host_counters(process_names) | {
                series: value
                for series, value in metrics.items()
                if series.partition("{")[0].endswith(("_total", "_sum", "_count"))
            }
            increases: dict[str, float] = {}
            for key, value in subtract_counters(counters, previous).items():
                name = f"process.{key.split('.', 2)[2]}" if key.startswith("process.") else key
                increases[name] = round(increases.get(name, 0) + value, 4)
            gauges = {key: value for key, value in metrics.items() if key.startswith(GAUGES)}
            if previous:
                sample = {"time": round(time.time(), 3), **increases, **gauges}
                print(json.dumps(sample | count_engine_threads()), file=file, flush=True)
            previous |= counters
            # A random interval is not in phase with the seals.
            time.sleep(random.uniform(0.5, 1.5))
