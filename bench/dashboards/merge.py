"""Merges the outputs of hosts that ran `python -m bench dashboards` with one --start-time."""

import argparse
import json
import re
import statistics
from collections import defaultdict
from collections.abc import Sequence
from pathlib import Path

from bench.dashboards.steps import Report
from bench.measure import summarize_latencies


def merge_steps(reports: Sequence[Report], host_count: int) -> Report:
    """A host without a report was overloaded in an earlier step."""
    latencies = (
        int(milliseconds) / 1000
        for report in reports
        for milliseconds, count in report["histogram_ms"].items()
        for _ in range(count)
    )
    host_p99s = sorted(report["p99_ms"] or report["max_ms"] for report in reports)
    return {
        "client": reports[0]["client"],
        "mix": reports[0]["mix"],
        "rate": reports[0]["rate"] * host_count,
        **summarize_latencies(latencies),
        "overloaded_host_count": host_count - sum(not one["is_overloaded"] for one in reports),
        "host_p99_ms": [host_p99s[0], statistics.median_high(host_p99s), host_p99s[-1]],
        "max_start_delay_seconds": max(report["start_delay_seconds"] for report in reports),
        **{
            f"mean_{name}": round(statistics.mean(one[name] or 0 for one in reports), 2)
            for name in ["busy_cores", "service_cores", "cache_hit_rate"]
            if name in reports[0]
        },
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("files", type=Path, nargs="+", help="one for each host")
    paths = parser.parse_args().files
    steps = defaultdict(list)
    for path in paths:
        # DuckDB prints its progress bar to standard output.
        for line in re.findall("{.*", path.read_text()):
            report = json.loads(line)
            steps[report["client"], report["mix"], report["rate"]].append(report)
    for _, reports in sorted(steps.items()):
        print(json.dumps(merge_steps(reports, len(paths))))
