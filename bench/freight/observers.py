"""Tasks that run beside the clients: publication times, snapshot contents and the floor's copy."""

import contextlib
import datetime
import shutil
import sys
import time
from pathlib import Path

import duckdb

from bench.freight.dashboards import are_events_intact, count_rows
from bench.freight.records import Emit, Publication, Snapshot, report_read_errors
from bench.freight.systems import FileSource, create_execute
from bench.freight.workload import Workload
from bench.measure import sleep_until
from bench.workers import Failure, Period
from harness.commands import run_cli_json

# Copying the database may take at most this fraction of one core.
FLOOR_COPY_DUTY_CYCLE = 0.1
FLOOR_COPY_GRACE_SECONDS = 3


def watch_publications(emit: Emit, period: Period, source: FileSource, mount_name: str) -> None:
    """Polls `latest` every 20 ms."""
    snapshot_id = source.read_latest_snapshot_id()
    while time.time() < period.end_time:
        time.sleep(0.02)
        latest_id = snapshot_id
        with report_read_errors(emit):
            latest_id = source.read_latest_snapshot_id()
        if latest_id < snapshot_id:
            emit(Failure(f"{mount_name}: latest went back from {snapshot_id} to {latest_id}"))
        elif latest_id > snapshot_id:
            emit(Publication(mount_name, latest_id, time.time()))
        snapshot_id = latest_id


def audit_snapshots(
    emit: Emit, period: Period, source: FileSource, config_path: Path, workload: Workload
) -> None:
    """Records the row counts of every snapshot, and checks every new row when it first appears."""
    # Until then, `latest` may lack the last writes of an earlier run.
    sleep_until(period.start_time)
    snapshot_id = source.read_latest_snapshot_id() - 1
    # The first snapshot's rows are older than the run, and can exceed what one host can read.
    row_counts = [sys.maxsize] * workload.job_count
    while time.time() < period.end_time:
        if source.read_latest_snapshot_id() <= snapshot_id:
            time.sleep(0.2)
            continue
        entries = run_cli_json(config_path, "snapshot", "list")
        for entry in sorted(entries, key=lambda entry: entry["snapshot_id"]):
            if entry["snapshot_id"] > snapshot_id:
                snapshot_id = entry["snapshot_id"]
                row_counts = audit_snapshot(emit, source, workload, snapshot_id, row_counts)
                sealed_at = datetime.datetime.fromisoformat(entry["sealed_at"]).timestamp()
                emit(Snapshot(snapshot_id, sealed_at, entry["size_bytes"], row_counts))


def audit_snapshot(
    emit: Emit, source: FileSource, workload: Workload, snapshot_id: int, checked_counts: list[int]
) -> list[int]:
    """Checks each table's rows from `checked_counts` on, and returns the row counts."""
    path = source.get_path(snapshot_id)
    with duckdb.connect(path, True, {"threads": source.thread_count}) as connection:
        execute = create_execute(connection)
        row_counts = count_rows(execute, workload.jobs)
        for job, start, end in zip(workload.jobs, checked_counts, row_counts, strict=True):
            if not are_events_intact(execute, workload.seed, job, start, end):
                emit(Failure(f"snapshot {snapshot_id}: {job.table_name}[{start}:{end}] is wrong"))
    return row_counts


def copy_latest_snapshot(source: FileSource, floor: FileSource) -> int:
    """Copies the latest snapshot to `floor`, and returns its id."""
    snapshot_id = source.read_latest_snapshot_id()
    path, copy_path = source.get_path(snapshot_id), floor.get_path(snapshot_id)
    copy_path.parent.mkdir(parents=True)
    # The open file pins the snapshot until its WAL is copied too.
    with path.open("rb") as database_file:
        with copy_path.open("wb") as copy_file:
            shutil.copyfileobj(database_file, copy_file, 1 << 20)
        with contextlib.suppress(FileNotFoundError):
            shutil.copyfile(f"{path}.wal", f"{copy_path}.wal")
    floor.publish_snapshot(snapshot_id)
    return snapshot_id


def update_floor(_emit: Emit, period: Period, source: FileSource, floor: FileSource) -> None:
    """Keeps the floor's copy as close to the latest snapshot as `FLOOR_COPY_DUTY_CYCLE` allows."""
    snapshot_id = floor.read_latest_snapshot_id()
    while time.time() < period.end_time:
        if source.read_latest_snapshot_id() == snapshot_id:
            time.sleep(0.2)
            continue
        started_at = time.time()
        previous_id, snapshot_id = snapshot_id, copy_latest_snapshot(source, floor)
        next_copy_at = started_at + (time.time() - started_at) / FLOOR_COPY_DUTY_CYCLE
        time.sleep(FLOOR_COPY_GRACE_SECONDS)
        shutil.rmtree(floor.get_path(previous_id).parent)
        sleep_until(min(next_copy_at, period.end_time))
