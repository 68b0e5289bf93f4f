"""Clients that read through the mounts and the CLI. They record a failed open and try again."""

import contextlib
import datetime
import hashlib
import os
import random
import subprocess
import time

import duckdb

from bench.freight.dashboards import are_events_intact, count_rows
from bench.freight.systems import create_execute
from harness.commands import CommandError, run_cli_json
from harness.endpoints import parse_snapshot_id
from tests.history import operations, order, writers
from tests.history.records import (
    Archival,
    FailedOpen,
    LatestRead,
    PinnedRead,
    SnapshotEntry,
    SnapshotRead,
    SnapshotWal,
)

READ_BYTES = 300_000
SAMPLED_RANGE_COUNT = 24
# A pinned reader checks the rows of this many freight tables; the final snapshot is checked whole.
SAMPLED_TABLE_COUNT = 6


@contextlib.contextmanager
def record_failed_open(emit, mount_index):
    started_at = time.time()
    try:
        yield
    except OSError as error:
        emit(FailedOpen(f"mount-{mount_index}", started_at, time.time(), str(error)))
        raise


def read_latest(emit, endpoints, mount_index):
    started_at = time.time()
    with record_failed_open(emit, mount_index):
        target = os.readlink(endpoints.get_database_path("latest", mount_index).parent)
    snapshot_id = parse_snapshot_id(target)
    emit(LatestRead(f"mount-{mount_index}", snapshot_id, started_at, time.time()))
    return snapshot_id


def poll_mount(emit, period, endpoints, mount_index):
    while time.time() < period.end_time:
        with contextlib.suppress(OSError):
            read_latest(emit, endpoints, mount_index)
        time.sleep(0.02)


def find_wal_files(emit, period, endpoints, mount_index):
    next_id = 1
    while time.time() < period.end_time:
        time.sleep(0.5)
        with contextlib.suppress(OSError):
            for snapshot_id in range(next_id, read_latest(emit, endpoints, mount_index) + 1):
                next_id = snapshot_id + 1
                directory = endpoints.get_database_path(snapshot_id, mount_index).parent
                for path in directory.glob("*.wal*"):
                    emit(SnapshotWal(snapshot_id, path.name))


def run_command(emit, config_path, source):
    """Records the newest snapshot id that the command reveals, and returns it."""
    started_at = time.time()
    if source == "status":
        snapshot_id = run_cli_json(config_path, "status")["latest_snapshot_id"]
    else:
        arguments = ["seal"] if source == "seal" else ["snapshot", "list"]
        reply = run_cli_json(config_path, *arguments)
        entries = [reply] if source == "seal" else reply
        snapshot_id = max(entry["snapshot_id"] for entry in entries)
        for entry in entries:
            sealed_at = datetime.datetime.fromisoformat(entry["sealed_at"]).timestamp()
            emit(SnapshotEntry(entry["snapshot_id"], sealed_at, entry["commit_sequence"]))
    emit(LatestRead(source, snapshot_id, started_at, time.time()))
    return snapshot_id


def poll_command(emit, period, config_path, source, interval_seconds):
    while time.time() + interval_seconds < period.end_time:
        time.sleep(interval_seconds)
        with contextlib.suppress(CommandError, subprocess.TimeoutExpired):
            run_command(emit, config_path, source)


def read_states(execute, workload, first_event_ids):
    """Returns each job's state, and the defects. Checks freight rows from `first_event_ids` on."""
    states = count_rows(execute, workload.jobs)
    defects = [
        f"{workload.jobs[index].table_name}[{start}:{states[index]}] has wrong rows"
        for index, start in first_event_ids.items()
        if not are_events_intact(execute, workload.seed, workload.jobs[index], start, states[index])
    ]
    for index in writers.get_model_job_indexes(workload):
        states += execute(operations.format_digest_query(f"model_{index}"))
    for index in writers.get_producer_indexes(workload):
        [(position, row_count, distinct_count)] = execute(
            "SELECT coalesce(max(position), 0), count(*), count(DISTINCT (position, row_index)) "
            f"FROM (FROM queue UNION ALL BY NAME FROM archive) WHERE job_index = {index}"
        )
        states.append(position)
        if not row_count == distinct_count == position * writers.QUEUE_ROWS_PER_WRITE:
            defects.append(
                f"job {index}: {row_count} rows, {distinct_count} distinct, at {position}"
            )
    [(position, row_count)] = execute("SELECT coalesce(max(position), 0), count(*) FROM moves")
    if row_count != position:
        defects.append(f"{row_count} moves are recorded, and the last is {position}")
    [(blocker_position,)] = execute("SELECT position FROM blocker")
    return [*states, position, blocker_position], [*defects, *order.find_defects(execute)]


def read_archivals(execute):
    return map(
        Archival._make,
        execute(
            "SELECT DISTINCT job_index, position, move_position "
            "FROM (FROM queue UNION ALL BY NAME FROM archive)"
        ),
    )


def query_snapshot(emit, endpoints, workload, mount_index, snapshot, first_event_ids, hold_seconds):
    """Opens `snapshot`, waits, and reads it. Returns the states, or None after an error."""
    mount_name, opened_at = f"mount-{mount_index}", time.time()
    path = endpoints.get_database_path(snapshot, mount_index)
    try:
        connection = duckdb.connect(path, True, {"threads": 2})
    except duckdb.Error as error:
        if not is_open_error(error):
            emit(PinnedRead(mount_name, -1, opened_at, opened_at, time.time(), error=str(error)))
        elif snapshot == "latest":
            emit(FailedOpen(mount_name, opened_at, time.time(), str(error)))
        return None
    with connection:
        execute = create_execute(connection)
        execute("SET enable_progress_bar = false")
        [(resolved_path,)] = execute("SELECT path FROM duckdb_databases() WHERE NOT internal")
        snapshot_id = parse_snapshot_id(resolved_path)
        if snapshot == "latest":
            emit(LatestRead(mount_name, snapshot_id, opened_at, time.time()))
        time.sleep(hold_seconds)
        started_at = time.time()
        try:
            states, defects = read_states(execute, workload, first_event_ids)
        except duckdb.Error as error:
            times = (opened_at, started_at, time.time())
            emit(PinnedRead(mount_name, snapshot_id, *times, error=str(error)))
            return None
    emit(SnapshotRead(snapshot_id, mount_name, states, defects))
    return states


def is_open_error(error):
    return isinstance(error, duckdb.IOException) and "Cannot open" in str(error)


def audit_snapshots(emit, period, endpoints, workload, mount_index):
    """Reads every snapshot that is still retained, and checks the rows that each one adds."""
    snapshot_id, row_counts = None, [0] * workload.job_count
    while time.time() < period.end_time:
        time.sleep(0.05)
        with contextlib.suppress(OSError):
            latest_id = read_latest(emit, endpoints, mount_index)
            if snapshot_id is not None and snapshot_id >= latest_id:
                continue
            snapshot_id = latest_id if snapshot_id is None else snapshot_id + 1
            first_event_ids = dict(enumerate(row_counts))
            states = query_snapshot(
                emit, endpoints, workload, mount_index, snapshot_id, first_event_ids, 0
            )
            row_counts = (states or row_counts)[: workload.job_count]


def draw_hold_seconds(generator, period, maximum_seconds):
    return max(0, min(generator.uniform(0, maximum_seconds), period.end_time - time.time()))


def query_pinned_snapshots(emit, period, endpoints, workload, mount_index, maximum_hold_seconds):
    """Holds a DuckDB connection past the retention period, and only then reads its pages."""
    generator = random.Random(f"{workload.seed}-{mount_index}-{maximum_hold_seconds}")
    while time.time() < period.end_time:
        time.sleep(0.5)
        indexes = generator.choices(range(workload.job_count), k=SAMPLED_TABLE_COUNT)
        hold_seconds = draw_hold_seconds(generator, period, maximum_hold_seconds)
        first_event_ids = dict.fromkeys(indexes, 0)
        query_snapshot(
            emit, endpoints, workload, mount_index, "latest", first_event_ids, hold_seconds
        )


def read_range(file, offset, length=READ_BYTES):
    """If a page fails after cached ones, the kernel returns those, and fails only the next read."""
    data = b""
    while part := os.pread(file, length - len(data), offset + len(data)):
        data += part
        if len(data) == length:
            break
    return data


def read_pinned_ranges(emit, period, endpoints, seed, mount_index, maximum_hold_seconds):
    """Rereads the same ranges of an open file. All readers of a snapshot choose the same ranges."""
    generator = random.Random(f"{seed}-{mount_index}-{maximum_hold_seconds}")
    while time.time() < period.end_time:
        time.sleep(0.2)
        with contextlib.suppress(OSError), contextlib.ExitStack() as stack:
            snapshot_id = read_latest(emit, endpoints, mount_index)
            opened_at = time.time()
            with record_failed_open(emit, mount_index):
                file = os.open(endpoints.get_database_path(snapshot_id, mount_index), os.O_RDONLY)
            stack.callback(os.close, file)
            offset_generator = random.Random(snapshot_id)
            offsets = offset_generator.choices(range(os.fstat(file).st_size), k=SAMPLED_RANGE_COUNT)
            close_at = time.time() + draw_hold_seconds(generator, period, maximum_hold_seconds)
            while time.time() < close_at:
                offset, started_at = generator.choice([0, *offsets]), time.time()
                try:
                    if generator.random() < 0.5:
                        os.posix_fadvise(file, offset, READ_BYTES, os.POSIX_FADV_DONTNEED)
                    data = read_range(file, offset)
                    outcome = {"digest": hashlib.sha1(data).hexdigest()}
                except OSError as error:
                    outcome = {"error": error.strerror}
                times = (opened_at, started_at, time.time())
                emit(PinnedRead(f"mount-{mount_index}", snapshot_id, *times, offset, **outcome))
                time.sleep(0.05)
