"""Hours of the freight load with retention deletes, partition rolls and one fault in each round.

Running it again on the same directory, with the same workload options, continues there. It prints
one JSON line for each round, and then each figure's median in the first and the last third of all
rounds so far. The freight tables grow by about 130 bytes of disk for each row.
"""

import argparse
import contextlib
import json
import statistics
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import pyarrow as pa

from bench import failover
from bench.freight import clients
from bench.freight.systems import GatewaySink
from bench.freight.workload import parse_workload
from harness import Cluster, reaper

FAULTS = [fault for fault in failover.FAULTS if fault != "busy-cores"]
ROLLING_BATCH_ROWS = 10_000
PARTITION_ROWS = 1_000_000
RETAINED_ROWS = 5_000_000
DELETE_INTERVAL_ROWS = 600_000


def run_rolling_table(sink: GatewaySink, is_stopped: threading.Event) -> None:
    """Appends a batch each second, and deletes all but the newest `RETAINED_ROWS`."""
    with contextlib.closing(sink):
        end = sink.query("SELECT coalesce(max(id) + 1, 0) FROM rolling")[0][0].as_py()
        is_last = False
        while not is_last:
            is_last = is_stopped.wait(1)
            sink.ingest("rolling", pa.table({"id": pa.arange(end, end + ROLLING_BATCH_ROWS)}))
            end += ROLLING_BATCH_ROWS
            if is_last or end % DELETE_INTERVAL_ROWS == 0:
                sink.execute(f"DELETE FROM rolling WHERE id < {end - RETAINED_ROWS}")
                row_count = sink.count_rows("rolling")
                assert row_count == min(end, RETAINED_ROWS), f"{row_count} rows below id {end}"


def sample_resources(cluster: Cluster) -> dict[str, float]:
    """Sums over each role's processes and their children."""
    figures: dict[str, float] = {}
    for role in {process["role"] for process in cluster.description["processes"]}:
        names = cluster.get_process_names(role)
        processes = [process for name in names for process in cluster.get_process_tree(name)]
        figures[f"{role}_mb"] = sum(process.memory_info().rss for process in processes) // 10**6
        figures[f"{role}_files"] = sum(process.num_fds() for process in processes)
        figures[f"{role}_threads"] = sum(process.num_threads() for process in processes)
    return dict(sorted(figures.items()))


def run_round(cluster: Cluster, arguments: argparse.Namespace, round_index: int) -> dict[str, Any]:
    arguments.fault, arguments.count = FAULTS[round_index % len(FAULTS)], 1
    is_stopped = threading.Event()
    with ThreadPoolExecutor(1) as executor:
        rolling = executor.submit(run_rolling_table, GatewaySink(cluster.endpoints), is_stopped)
        try:
            report = failover.run_benchmark(cluster, arguments)
        finally:
            is_stopped.set()
        rolling.result()
    freight = report["freight"]
    return {
        "fault": arguments.fault,
        "violations": freight["first_violations"],
        "figures": {
            "write_gap_seconds": report["max_gap_seconds"],
            "refresh_p99_ms": freight["refresh"].get("all", {}).get("p99_ms"),
            "seal_to_visible_p50_ms": freight["seal_to_visible"]["p50_ms"],
            "database_mb": freight["database_bytes"] // 10**6,
            **sample_resources(cluster),
        },
    }


def summarize_trends(rounds: list[dict[str, Any]]) -> dict[str, list[float]]:
    trends = {}
    for name in rounds[-1]["figures"]:
        if values := [one["figures"][name] for one in rounds if one["figures"].get(name)]:
            count = max(1, len(values) // 3)
            trends[name] = [statistics.median(values[:count]), statistics.median(values[-count:])]
    return trends


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="holds the cluster's data and rounds.jsonl")
    parser.add_argument("--rounds", type=int, default=36)
    failover.add_load_arguments(parser, interval_seconds=600, reader_count=8)
    parser.set_defaults(rows_per_second=10_000)
    arguments = parser.parse_args()
    directory = arguments.directory.resolve()
    rounds_path = directory / "rounds.jsonl"
    cluster = Cluster(database="freight", retention="2m")
    cluster.data_directory = directory / "data"
    with contextlib.ExitStack() as stack:
        # Leaving the cluster kills it, so the next part also starts with a recovery.
        stack.callback(reaper.detach_mounts, directory)
        stack.enter_context(cluster)
        if not rounds_path.exists():
            clients.create_tables(GatewaySink(cluster.endpoints), parse_workload(arguments))
            cluster.execute("CREATE TABLE rolling (id BIGINT)")
            cluster.run_cli("table", "partition", "rolling", "--max-rows", PARTITION_ROWS)
            cluster.seal()
            rounds_path.touch()
        rounds = list(map(json.loads, rounds_path.read_text().splitlines()))
        for _ in range(arguments.rounds):
            rounds.append(run_round(cluster, arguments, len(rounds)))
            print(json.dumps(rounds[-1]), flush=True)
            rounds_path.write_text("".join(f"{json.dumps(one)}\n" for one in rounds))
    print(json.dumps({"round_count": len(rounds), "trends": summarize_trends(rounds)}))
    return 1 if any(one["violations"] for one in rounds) else 0
