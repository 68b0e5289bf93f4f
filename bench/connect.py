"""`pagelayer.connect` against embedded DuckDB and ADBC, and dbt beside the freight load.

Run it as `python -m bench connect load|statements|dbt`. It prints one JSON line for each case.
"""

import argparse
import json
import multiprocessing
import os
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from pathlib import Path
from typing import Any

import duckdb
import pagelayer

from bench.freight import clients, local
from bench.freight.host import HostOptions
from bench.freight.records import Refresh, Write
from bench.freight.report import find_violations
from bench.freight.workload import Workload
from bench.loading import ROWS_SQL, write_file
from bench.measure import compute_ratio, summarize_latencies, time_call
from harness import Cluster, dbt_project

Case = dict[str, Any]
DIGEST_SQL = "SELECT count(*), bit_xor(hash(COLUMNS(*)::VARCHAR)) FROM t"
LOAD_STATEMENTS = [
    "INSERT INTO t FROM '{}'",
    "COPY t FROM '{}'",
    "CREATE OR REPLACE TABLE t AS FROM '{}'",
]
BUILD_COUNT = 3
SCANS_PER_BUILD = 200_000
THREAD_COUNT = 8


def load_file(connect: Callable[..., Any], path: Path, statement: str) -> tuple[float, int, Any]:
    """Runs in a new process. Returns the seconds, its peak memory in MB, and the table's digest."""
    with connect(path, config={"threads": THREAD_COUNT}) as connection:
        connection.execute(f"CREATE OR REPLACE TABLE t AS {ROWS_SQL.format(row_count=0)}")
        seconds = time_call(lambda: connection.execute(statement).fetchall())
        # Unlike `ru_maxrss`, this does not include the parent's peak.
        status = Path("/proc/self/status").read_text()
        peak_kibibytes = int(status.partition("VmHWM:")[2].split()[0])
        return round(seconds, 2), peak_kibibytes // 977, connection.execute(DIGEST_SQL).fetchall()


def load_with_duckdb(path: Path, statement: str) -> tuple[float, int, Any]:
    """`duckdb.connect` cannot be sent to another process."""
    return load_file(duckdb.connect, path, statement)


def measure_loads(cluster: Cluster, arguments: argparse.Namespace) -> Iterator[Case]:
    context = multiprocessing.get_context("spawn")
    with ProcessPoolExecutor(1, context, max_tasks_per_child=1) as pool:
        for row_count in arguments.rows:
            path = write_file(cluster.directory, "parquet", row_count)
            for template in LOAD_STATEMENTS:
                statement, runs = template.format(path), []
                for _ in range(arguments.repeats):
                    config_file, file = (
                        cluster.get_writer_config(),
                        cluster.directory / "file.duckdb",
                    )
                    actual = pool.submit(
                        load_file, pagelayer.connect, config_file, statement
                    ).result()
                    expected = pool.submit(load_with_duckdb, file, statement).result()
                    assert actual[2] == expected[2]
                    runs.append((*actual[:2], *expected[:2]))
                    cluster.seal()
                names = ["seconds", "peak_mb", "duckdb_seconds", "duckdb_peak_mb"]
                columns = dict(zip(names, zip(*runs, strict=True), strict=True))
                yield {"statement": template, "row_count": row_count, **columns}
            path.unlink()


def measure_statements(cluster: Cluster, _: argparse.Namespace) -> Iterator[Case]:
    """Alternates both clients. Each statement with a literal has a new text."""
    cluster.execute(
        f"CREATE TABLE t AS {ROWS_SQL.format(row_count=1000)}", "CREATE TABLE u (id INT)"
    )
    cases = {
        "query with a literal": "SELECT event_id, depot FROM t WHERE event_id = {}",
        "query with a parameter": "SELECT event_id, depot FROM t WHERE event_id = ?",
        "query of dates and decimals": "SELECT due_on, price FROM t WHERE event_id = {}",
        "insert with a literal": "INSERT INTO u VALUES ({})",
        "insert with a parameter": "INSERT INTO u VALUES (?)",
    }
    with (
        pagelayer.connect(cluster.get_writer_config(), config={"threads": 4}) as connection,
        cluster.connect_writer() as adbc_connection,
        adbc_connection.cursor() as adbc_cursor,
    ):
        cursors: list[Any] = [connection, adbc_cursor]
        for name, template in cases.items():
            latencies: list[list[float]] = [[], []]
            for index in range(1000):
                for cursor, samples in zip(cursors, latencies, strict=True):
                    start = time.perf_counter()
                    cursor.execute(template.format(index), [index] if "?" in template else None)
                    rows = cursor.fetchall()
                    samples.append(time.perf_counter() - start)
                    assert len(rows) == 1 or name.startswith("insert")
            summaries = map(summarize_latencies, latencies)
            yield {"case": name, **dict(zip(["connect", "adbc"], summaries, strict=True))}


def measure_dbt(cluster: Cluster, arguments: argparse.Namespace) -> Iterator[Case]:
    """Builds with pauses between, and compares the refreshes during builds with the others."""
    options = HostOptions(
        Workload(rows_per_second=arguments.rows_per_second, history_seconds=30),
        arguments.duration,
        arguments.readers,
        clients.ReaderOptions(1, 0, False),
        reader_thread_count=4,
        is_long_lived=False,
        floor_directory=None,
    )
    expected_digests = dbt_project.compute_expected_digests(
        cluster.directory, BUILD_COUNT, SCANS_PER_BUILD
    )
    target = dbt_project.get_cluster_target("freight", cluster.get_writer_config())
    project = dbt_project.create_project(cluster.directory / "cluster", target)
    sink, periods = local.load_history(cluster, options), []
    with (
        ThreadPoolExecutor(1) as pool,
        pagelayer.connect(cluster.get_writer_config()) as connection,
    ):
        load = pool.submit(local.run_on_cluster, cluster, sink, options, False)
        for index in range(BUILD_COUNT):
            time.sleep(arguments.duration / (4 * BUILD_COUNT))
            dbt_project.add_scans(connection, index, SCANS_PER_BUILD)
            start = time.time()
            dbt_project.build_project(project, index)
            periods.append((start, time.time()))
            snapshot_id = connection.wait_for_readers()
            with pagelayer.Reader(cluster.endpoints.mounts[0], "freight", snapshot_id) as reader:
                assert dbt_project.read_digests(reader) == expected_digests[index]
        result = load.result()

    def summarize(is_during_build: bool) -> Case:
        def is_selected(record: Refresh | Write) -> bool:
            is_inside = any(start <= record.scheduled_at < end for start, end in periods)
            return is_inside == is_during_build

        refreshes = filter(is_selected, result.select(Refresh))
        writes = filter(is_selected, result.select(Write))
        return {
            "refresh": summarize_latencies(one.finished_at - one.scheduled_at for one in refreshes),
            "write": summarize_latencies(one.acknowledged_at - one.scheduled_at for one in writes),
        }

    during, between = summarize(True), summarize(False)
    yield {
        "build_seconds": [round(end - start, 1) for start, end in periods],
        "has_load_outlasted_builds": result.period.end_time > periods[-1][1],
        "slowest_refreshes": [
            [one.category, one.snapshot_id, round(one.finished_at - one.scheduled_at, 2)]
            for one in sorted(
                result.select(Refresh), key=lambda one: one.scheduled_at - one.finished_at
            )[:3]
        ],
        "violations": find_violations(result)[:10],
        "during_builds": during,
        "between_builds": between,
        "refresh_ratios": {
            key: compute_ratio(during["refresh"][key], between["refresh"][key])
            for key in ["p50_ms", "p90_ms", "p99_ms"]
        },
    }


def main() -> None:
    measurements = {"load": measure_loads, "statements": measure_statements, "dbt": measure_dbt}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("measurement", choices=measurements)
    parser.add_argument("--rows", type=int, nargs="+", default=[5_000_000, 15_000_000])
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--duration", type=float, default=180, help="seconds of freight load")
    parser.add_argument("--rows-per-second", type=int, default=Workload.rows_per_second)
    parser.add_argument("--readers", type=int, default=25)
    arguments = parser.parse_args()
    with Cluster(database="freight", retention="1s") as cluster:
        for case in measurements[arguments.measurement](cluster, arguments):
            print(json.dumps(case | {"load_average": round(os.getloadavg()[0], 1)}), flush=True)
