"""`pagelayer load`, HTTP and `pagelayer.connect` against embedded DuckDB, one JSON line a case."""

import argparse
import http.client
import json
import multiprocessing
import urllib.parse
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any

import duckdb
import pagelayer

from bench.measure import read_peak_resident_mb, summarize_latencies, time_call
from harness import Cluster

ROWS_SQL = """
SELECT range AS event_id, hash(range) % 1000000 AS shipment_id,
    TIMESTAMP '2027-01-01' + to_milliseconds(range * 7) AS scanned_at,
    DATE '2027-01-01' + (hash(range, 1) % 90)::INTEGER AS due_on,
    (hash(range, 2) % 1000000 / 100)::DECIMAL(9, 2) AS price, hash(range, 3) % 9000 / 8 AS weight,
    hash(range, 4) % 7 = 0 AS is_late, 'depot ' || hash(range, 5) % 500 AS depot,
    md5(range::VARCHAR) AS note
FROM range({row_count})"""
FORMATS = ["parquet", "csv", "json"]
SMALL_ROW_COUNT = 1000
# From CSV, a load infers a DECIMAL for `price`, and DuckDB a DOUBLE.
DIGEST_SQL = """SELECT count(*), bit_xor(hash(COLUMNS(*)::VARCHAR))
FROM (SELECT * REPLACE (price::DOUBLE AS price) FROM t)"""
LOAD_STATEMENTS = [
    "INSERT INTO t FROM '{}'",
    "COPY t FROM '{}'",
    "CREATE OR REPLACE TABLE t AS FROM '{}'",
]
CONNECTION_THREAD_COUNT = 8


def write_file(directory: Path, file_format: str, row_count: int) -> Path:
    path = directory / f"{row_count}.{file_format}"
    with duckdb.connect() as connection:
        connection.execute(f"COPY ({ROWS_SQL.format(row_count=row_count)}) TO '{path}'")
    return path


def compare_large_load(
    cluster: Cluster, reference: duckdb.DuckDBPyConnection, path: Path, is_new: bool, repeats: int
) -> dict[str, list[float]]:
    """Alternates both systems, and checks that they hold the same rows."""
    reset_sql = "DROP TABLE IF EXISTS t"
    if not is_new:
        reset_sql += f"; CREATE TABLE t AS {ROWS_SQL.format(row_count=0)}"
    load_sql = f"{'CREATE TABLE t AS' if is_new else 'INSERT INTO t'} FROM '{path}'"
    pagelayer_seconds, duckdb_seconds = [], []
    for _ in range(repeats):
        cluster.execute(reset_sql)
        cluster.seal()
        reference.execute(reset_sql)
        pagelayer_seconds.append(round(time_call(lambda: cluster.run_cli("load", "t", path)), 2))
        duckdb_seconds.append(round(time_call(lambda: reference.execute(load_sql)), 2))
        assert cluster.execute(DIGEST_SQL) == reference.execute(DIGEST_SQL).fetchall()
    return {"pagelayer_seconds": pagelayer_seconds, "duckdb_seconds": duckdb_seconds}


def compare_small_load(
    cluster: Cluster, reference: duckdb.DuckDBPyConnection, path: Path, repeats: int
) -> dict[str, float | None]:
    reset_sql = f"CREATE OR REPLACE TABLE t AS {ROWS_SQL.format(row_count=0)}"
    cluster.execute(reset_sql)
    reference.execute(reset_sql)
    uri = cluster.endpoints.http_uris[cluster.get_active_gateway_index()]
    connection = http.client.HTTPConnection(urllib.parse.urlsplit(uri).netloc)
    headers = {"authorization": f"Bearer {cluster.endpoints.token}"}

    def post_file() -> None:
        connection.request("POST", "/v1/load?table=t", path.read_bytes(), headers)
        assert json.load(connection.getresponse())["row_count"] == SMALL_ROW_COUNT

    calls: dict[str, Callable[[], object]] = {
        "http": post_file,
        "command": partial(cluster.run_cli, "load", "t", path),
        "duckdb": partial(reference.execute, f"INSERT INTO t FROM '{path}'"),
    }
    return {
        f"{name}_p50_ms": summarize_latencies(time_call(call) for _ in range(repeats))["p50_ms"]
        for name, call in calls.items()
    }


def run_load_statement(database: Path, statement: str) -> tuple[float, int, Any]:
    """Runs in a new process. Returns the seconds, its peak memory in MB, and the table's digest."""
    module: Any = pagelayer if database.suffix == ".toml" else duckdb
    with module.connect(database, config={"threads": CONNECTION_THREAD_COUNT}) as connection:
        connection.execute(f"CREATE OR REPLACE TABLE t AS {ROWS_SQL.format(row_count=0)}")
        seconds = time_call(lambda: connection.execute(statement).fetchall())
        return round(seconds, 2), read_peak_resident_mb(), connection.execute(DIGEST_SQL).fetchall()


def compare_connections(cluster: Cluster, statement: str, repeats: int) -> dict[str, Any]:
    databases, runs = [cluster.get_writer_config(), cluster.directory / "file.duckdb"], []
    context = multiprocessing.get_context("spawn")
    with ProcessPoolExecutor(1, context, max_tasks_per_child=1) as pool:
        for _ in range(repeats):
            actual, expected = pool.map(run_load_statement, databases, [statement] * 2)
            assert actual[2] == expected[2]
            runs.append((*actual[:2], *expected[:2]))
            cluster.seal()
    names = ["connect_seconds", "connect_peak_mb", "duckdb_seconds", "duckdb_peak_mb"]
    return dict(zip(names, zip(*runs, strict=True), strict=True))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rows", type=int, default=5_000_000, help="rows of a large file")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--formats", nargs="+", choices=FORMATS, default=FORMATS)
    parser.add_argument("--connect", action="store_true", help="also time `pagelayer.connect`")
    arguments = parser.parse_args()
    with (
        Cluster(retention="1s") as cluster,
        duckdb.connect(cluster.directory / "reference.duckdb") as reference,
    ):
        for file_format in arguments.formats:
            path = write_file(cluster.directory, file_format, SMALL_ROW_COUNT)
            small_result = compare_small_load(cluster, reference, path, 20 * arguments.repeats)
            print(json.dumps({"file": path.name, **small_result}), flush=True)
            path = write_file(cluster.directory, file_format, arguments.rows)
            for is_new in [False, True]:
                result = compare_large_load(cluster, reference, path, is_new, arguments.repeats)
                case = {"file": path.name, "bytes": path.stat().st_size, "is_new_table": is_new}
                print(json.dumps(case | result), flush=True)
            for template in LOAD_STATEMENTS * arguments.connect:
                result = compare_connections(cluster, template.format(path), arguments.repeats)
                print(json.dumps({"statement": template.format(path.name), **result}), flush=True)
            path.unlink()
