"""Times one scan of a freight table by stock DuckDB. Run it on a mount that has just started."""

import argparse
import json
import time
from pathlib import Path

import duckdb
import psutil

from harness.cluster import fetch_metrics

QUERIES = {
    "all_columns": "SELECT max(COLUMNS(*)) FROM {}",
    "three_columns": "SELECT origin_hub, sum(weight_grams), sum(charge_cents) FROM {} GROUP BY ALL",
}


def time_scan(path: Path, statement: str) -> dict[str, float]:
    process = psutil.Process()
    with duckdb.connect(path, read_only=True) as connection:
        started_at, initial_bytes = time.monotonic(), process.io_counters().read_chars
        connection.execute(statement).fetchall()
        seconds = time.monotonic() - started_at
        read_bytes = process.io_counters().read_chars - initial_bytes
    return {
        "seconds": round(seconds, 2),
        "read_mb": round(read_bytes / 1e6),
        "read_mb_per_second": round(read_bytes / 1e6 / seconds),
    }


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("path", type=Path, help="MOUNT/freight/latest/freight.duckdb")
    parser.add_argument("--table", default="events_000")
    parser.add_argument("--query", choices=QUERIES, default="all_columns")
    parser.add_argument("--metrics-uri", help="of the mount, to report the bytes that it received")
    parser.add_argument("--token-file", type=Path, help="for --metrics-uri")
    arguments = parser.parse_args()
    table_name = '"' + arguments.table.replace('"', '""') + '"'
    report = time_scan(arguments.path, QUERIES[arguments.query].format(table_name))
    if arguments.metrics_uri:
        metrics = fetch_metrics(arguments.metrics_uri, arguments.token_file.read_text().strip())
        received_mb = metrics["pagelayer_client_read_bytes_total"] / 1e6
        report["received_mb_per_second"] = round(received_mb / report["seconds"])
    print(json.dumps(report))
