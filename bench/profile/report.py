"""Averages the files of `profile record` over a period. Pass the hosts of one role."""

import argparse
import gzip
import itertools
import json
import math
from collections import defaultdict
from collections.abc import Sequence
from pathlib import Path

from bench.measure import Report, print_report
from bench.profile.record import GAUGES
from bench.usage import summarize_stages

Sample = dict[str, float]
# Processes below this share of the core time are omitted.
MINIMUM_PERCENT = 0.3


def read_samples(path: Path, start_time: float, end_time: float) -> list[Sample]:
    """Adds `seconds`, the time that each sample's increases cover."""
    with gzip.open(path, "rt") as file:
        return [
            sample | {"seconds": sample["time"] - previous["time"]}
            for previous, sample in itertools.pairwise(map(json.loads, file))
            if start_time <= sample["time"] < end_time
        ]


def summarize_samples(samples: Sequence[Sample]) -> Report:
    """CPU states and processes are in percent of the core time. The rest is for a mean host."""
    totals: Sample = defaultdict(float)
    for sample in samples:
        for key, value in sample.items():
            totals[key] += value

    def divide_totals(prefixes: str | tuple[str, ...], divisor: float) -> Sample:
        return {
            key: round(value / divisor, 2)
            for key, value in sorted(totals.items())
            if key.startswith(prefixes)
        }

    core_seconds = sum(divide_totals("cpu.", 1).values())
    processes = divide_totals("process.", core_seconds / 100)
    host_seconds = totals["seconds"]
    return {
        "host_seconds": round(host_seconds),
        "cpu_percent": divide_totals("cpu.", core_seconds / 100),
        "process_percent": {
            name: percent for name, percent in processes.items() if percent >= MINIMUM_PERCENT
        },
        "time_percent": divide_totals(("pressure.", "disk.busy"), host_seconds / 100),
        "mb_per_second": divide_totals(
            ("sent_bytes.", "received_bytes.", "disk.read", "disk.written"), host_seconds * 10**6
        ),
        "mean_count": divide_totals(("runnable", "wait.", *GAUGES), len(samples)),
        "stage_ms": summarize_stages(totals),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("files", type=Path, nargs="+")
    parser.add_argument("--start-time", type=float, default=0, help="Unix seconds")
    parser.add_argument("--end-time", type=float, default=math.inf, help="Unix seconds")
    arguments = parser.parse_args()
    period = arguments.start_time, arguments.end_time
    samples = [sample for path in arguments.files for sample in read_samples(path, *period)]
    if not samples:
        parser.error("the files have no sample between --start-time and --end-time")
    print_report(summarize_samples(samples))
