"""What the writes cost: seal times, bytes sent to storage, and the scan time of the result."""

import re
import statistics
import time
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Any

import duckdb

from bench.freight.workload import Job
from bench.measure import compute_ratio, summarize_latencies
from harness import Cluster

SCAN_REPEAT_COUNT = 5
MOUNT_BYTES_METRIC = "pagelayer_client_read_bytes_total"
BYTE_SERIES = {
    "log": 'pagelayer_gateway_logged_bytes_total{kind="sequencer"}',
    "file_records": 'pagelayer_gateway_logged_bytes_total{kind="files"}',
    "database_pages": 'pagelayer_gateway_uploaded_bytes_total{file="database"}',
    "wal_pages": 'pagelayer_gateway_uploaded_bytes_total{file="wal"}',
}


def summarize_seals(log_text: str) -> dict[str, Any]:
    lines = [line for line in log_text.splitlines() if " sealed " in line]
    seals = [dict(re.findall(r"(\w+)_seconds=([\d.]+)", line)) for line in lines]
    steps = {
        step: summarize_latencies(float(seal[step]) for seal in seals)
        for step in (seals[0] if seals else [])
    }
    return {**steps, "forked_count": sum("is_forked=true" in line for line in lines)}


def summarize_bytes(
    before: Mapping[str, float], after: Mapping[str, float], row_count: int, growth_bytes: int
) -> dict[str, Any]:
    """Bytes for one replica. Write amplification is database pages written over file growth."""
    sent = {name: after.get(key, 0) - before.get(key, 0) for name, key in BYTE_SERIES.items()}
    return {
        "bytes_per_row": {name: round(size / row_count, 1) for name, size in sent.items()},
        "write_amplification": compute_ratio(sent["database_pages"], growth_bytes),
    }


def time_scan(path: Path, jobs: Sequence[Job]) -> tuple[float, list[Any]]:
    """Opens the file and aggregates every column of each table."""
    started_at = time.perf_counter()
    with duckdb.connect(path, True) as connection:
        query = "SELECT count(*), bit_xor(hash(COLUMNS(*))) FROM {}"
        answers = [connection.execute(query.format(job.table_name)).fetchall() for job in jobs]
    return time.perf_counter() - started_at, answers


def compare_scans(cluster: Cluster, jobs: Sequence[Job], directory: Path) -> dict[str, Any]:
    """Scans a local copy of the latest snapshot, and the same rows loaded in one transaction."""
    paths = {name: directory / f"{name}.duckdb" for name in ["ingested", "one_transaction"]}
    cluster.run_cli("export", "latest", paths["ingested"], timeout_seconds=3600)
    # The cluster's space and cores are no longer needed.
    cluster.close()
    with duckdb.connect(paths["one_transaction"]) as connection:
        connection.execute(f"ATTACH '{paths['ingested']}' AS ingested (READ_ONLY); BEGIN")
        for job in jobs:
            connection.execute(f"CREATE TABLE {job.table_name} AS FROM ingested.{job.table_name}")
        connection.execute("COMMIT")
    report: dict[str, Any] = {}
    for label, scanned_jobs in {"all_tables": jobs, "smaller_half": jobs[len(jobs) // 2 :]}.items():
        seconds: dict[str, list[float]] = {name: [] for name in paths}
        for _ in range(SCAN_REPEAT_COUNT):
            scans = {name: time_scan(path, scanned_jobs) for name, path in paths.items()}
            if scans["ingested"][1] != scans["one_transaction"][1]:
                raise AssertionError("the two files give different answers")
            for name, (scan_seconds, _) in scans.items():
                seconds[name].append(round(scan_seconds, 3))
        ratio = compute_ratio(*map(statistics.median, seconds.values()))
        report[label] = {"seconds": seconds, "ratio": ratio}
    return report | {"file_bytes": {name: path.stat().st_size for name, path in paths.items()}}
