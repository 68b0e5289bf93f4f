"""Readers that scan random ranges of the history, most of which no cache holds."""

import itertools
import time
from dataclasses import dataclass

import numpy as np
import pagelayer
import psutil

from bench.freight.dashboards import are_events_intact
from bench.freight.records import Emit, RangeScan, report_read_errors
from bench.freight.systems import FileSource, create_execute
from bench.freight.workload import GOLDEN_RATIO, Workload, get_zipf_weights
from bench.measure import sleep_until
from bench.workers import Failure, Period

# Keeps DuckDB's buffer pool from caching what a scanner has read.
MEMORY_LIMIT = "256MB"


@dataclass(frozen=True)
class ScannerOptions:
    scanner_count: int = 0
    # This many of the scanners stay on the snapshot that they opened first.
    pinned_count: int = 0
    row_count: int = 1_000_000
    # 0: each scan starts when the previous one ends.
    interval_seconds: float = 2


def run_scanner(
    emit: Emit,
    period: Period,
    source: FileSource,
    workload: Workload,
    options: ScannerOptions,
    scanner_index: int,
) -> None:
    """Checks sums over every column of `options.row_count` consecutive events in each scan."""
    # The start time is in the seed, so that a later run does not find its ranges cached.
    generator = np.random.default_rng([workload.seed, scanner_index, int(period.start_time)])
    is_pinned = scanner_index % options.scanner_count < options.pinned_count
    config = {"threads": source.thread_count, "memory_limit": MEMORY_LIMIT}
    weights = get_zipf_weights(workload.job_count)
    process = psutil.Process()
    with pagelayer.Reader(source.directory.parent, source.database, config=config) as reader:
        execute = create_execute(reader.connection)
        for scan_index in itertools.count(scanner_index * GOLDEN_RATIO % 1):
            scheduled_at = period.start_time + scan_index * options.interval_seconds
            sleep_until(min(scheduled_at, period.end_time))
            if time.time() >= period.end_time:
                return
            if options.interval_seconds == 0:
                scheduled_at = time.time()
            job = workload.jobs[generator.choice(workload.job_count, p=weights)]
            row_count = min(options.row_count, job.history_row_count)
            start = int(generator.integers(job.history_row_count - row_count + 1))
            end = start + row_count
            initial_bytes = process.io_counters().read_chars
            with report_read_errors(emit):
                if not is_pinned:
                    reader.refresh()
                if not are_events_intact(execute, workload.seed, job, start, end, is_tail=False):
                    name = f"snapshot {reader.snapshot_id}: {job.table_name}[{start}:{end}]"
                    emit(Failure(f"{name} is wrong"))
                read_bytes = process.io_counters().read_chars - initial_bytes
                emit(RangeScan(read_bytes, scheduled_at, time.time()))
