"""The steps of a gateway takeover on a slow network. docs/benchmarks.md describes the method.

Run it as root: `python -m bench.takeover`. It prints one JSON line.
"""

import argparse
import contextlib
import json
import re
import statistics
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import duckdb

from bench import failover
from bench.freight import clients, local
from bench.freight import workload as data
from bench.freight.host import HostOptions
from bench.freight.report import create_report
from bench.freight.systems import GatewaySink
from bench.freight.workload import Workload
from bench.measure import sleep_until
from bench.reads import network
from bench.workers import Failure, Task
from bench.writes import upserts
from bench.writes.__main__ import run_to_end
from harness import Cluster

# With 2,048 rows in each row group, this history has as many row groups as 40 GB.
HISTORY_SECONDS = 80
UPSERT_BATCH_ROW_COUNT = 5000
SECONDS_BY_UNIT = {"s": 1, "ms": 1e-3, "µs": 1e-6}


def create_database_file(path: Path, workload: Workload, key_count: int) -> None:
    """Writes the freight tables, and `key_count` idempotency keys of the last half hour."""
    with duckdb.connect() as connection:
        connection.execute(f"ATTACH '{path}' AS freight (ROW_GROUP_SIZE 2048); USE freight")
        tables = {job.table_name: workload.stream_history(job) for job in workload.jobs}
        tables |= {"carriers": data.create_carriers(), "shipments": data.create_shipments()}
        for name, rows in tables.items():
            connection.register("source", rows).execute(f"CREATE TABLE {name} AS FROM source")
        connection.execute(
            f"""CREATE SCHEMA __pagelayer;
            CREATE TABLE __pagelayer.append_progress_v1
                (lineage UBIGINT, schema_name VARCHAR, table_name VARCHAR, log_position UBIGINT);
            CREATE TABLE __pagelayer.idempotency_keys_v1 AS SELECT
                hash(range) AS hash_high, hash(range, 1) AS hash_low, hash(range, 2) AS fingerprint,
                1000::UBIGINT AS row_count, (range * 1800 // {key_count})::UBIGINT AS clock_seconds,
                1::UBIGINT AS commit_sequence FROM range({key_count})"""
        )


def read_step_durations(cluster: Cluster, earlier_logs: dict[str, str]) -> dict[str, list[float]]:
    """Returns the seconds of each step, for the takeovers since `earlier_logs` were read."""
    logs = (cluster.read_log(name).removeprefix(log) for name, log in earlier_logs.items())
    lines = sorted(line for log in logs for line in log.splitlines() if " recovered " in line)
    durations: dict[str, list[float]] = {}
    for step, value, unit in re.findall(r"(\w+)_duration=([\d.]+)(\w+)", " ".join(lines)):
        durations.setdefault(step, []).append(round(float(value) * SECONDS_BY_UNIT[unit], 2))
    return durations


def run_benchmark(cluster: Cluster, arguments: argparse.Namespace) -> dict[str, Any]:
    workload = Workload(history_seconds=HISTORY_SECONDS)
    path = cluster.directory / "freight.duckdb"
    create_database_file(path, workload, arguments.stored_keys)
    cluster.run_cli("import", path)
    path.unlink()
    relays = network.add_relays(cluster, arguments.delay_ms / 1000)
    network.limit_rate(relays, arguments.link_megabytes_per_second)
    sink = GatewaySink(cluster.endpoints, cluster.get_active_gateway_index())
    logs = {name: cluster.read_log(name) for name in cluster.get_process_names("gateway")}

    start = time.time() + failover.CLIENT_START_SECONDS / 2
    options = HostOptions(
        workload=workload,
        duration_seconds=arguments.count * arguments.interval,
        reader_count=0,
        reader_options=clients.ReaderOptions(2.5, 0, False),
        reader_thread_count=2,
        is_long_lived=False,
        floor_directory=None,
        start_time=start,
    )
    upsert_options = upserts.UpsertOptions(UPSERT_BATCH_ROW_COUNT, arguments.upsert_rows_per_second)
    tasks = [Task(upserts.run_gateway_upserts, (sink, upsert_options))]
    with ThreadPoolExecutor(2) as executor:
        faults = executor.submit(kill_gateways, cluster, arguments, start)
        side_records = (
            executor.submit(run_to_end, tasks, options.duration_seconds, start)
            if arguments.upsert_rows_per_second
            else executor.submit(list)
        )
        result = local.run_on_cluster(cluster, sink, options, has_auxiliary_mounts=False)
    result.records += [record for record in side_records.result() if isinstance(record, Failure)]
    gaps = [round(gap, 2) for gap in failover.compute_gaps(result, faults.result())]
    return {
        "write_gaps_seconds": gaps,
        "median_gap_seconds": round(statistics.median(gaps), 2),
        "step_seconds": read_step_durations(cluster, logs),
        "violation_count": create_report(result)["violation_count"],
    }


def kill_gateways(cluster: Cluster, arguments: argparse.Namespace, start: float) -> list[float]:
    """Kills the active gateway once in each interval, during a seal, when the log is longest."""
    fault_times = []
    for index in range(arguments.count):
        sleep_until(start + (index + 0.3) * arguments.interval)
        name = cluster.get_active_gateway()
        cluster.arm_crash_point(name, "seal.before_commit", "kill")
        # The exit is noticed after the gap has started.
        fault_times.append(time.time())
        cluster.wait_for_process_state(name, "exited")
        sleep_until(time.time() + arguments.restart_delay)
        cluster.restart_process(name)
    return fault_times


def main() -> int:
    parser = argparse.ArgumentParser(prog="python -m bench.takeover", description=__doc__)
    add = parser.add_argument
    add("--count", type=int, default=3, help="intervals, each with one kill")
    add("--interval", type=float, default=32, help="seconds")
    add("--restart-delay", type=float, default=3, help="seconds; with 0, no standby takes over")
    add("--delay-ms", type=float, default=5, help="added to each storage request")
    add("--link-megabytes-per-second", type=float, default=250, help="from all storage nodes")
    add("--stored-keys", type=int, default=480_000, help="idempotency keys in the database")
    add("--upsert-rows-per-second", type=int, default=5000)
    add("--gateway-arg", action="append", default=[], help="repeatable")
    arguments = parser.parse_args()
    network.enter_network_namespace()
    # A vacuum would merge the small row groups.
    gateway_arguments = ["--vacuum-percent=0", "--engine-threads=8", *arguments.gateway_arg]
    up_arguments = [f"--gateway-arg={argument}" for argument in gateway_arguments]
    with (
        Cluster(*up_arguments, database="freight", retention="30s") as cluster,
        contextlib.ExitStack() as stack,
    ):
        names = cluster.get_process_names("gateway")
        stack.callback(lambda: print(*map(cluster.read_log, names), file=sys.stderr))
        report = run_benchmark(cluster, arguments)
    print(json.dumps(report))
    return 1 if report["violation_count"] else 0


if __name__ == "__main__":
    sys.exit(main())
