"""Large writes: each minute, one load of a new table and one update of every row of `states`."""

import contextlib
import itertools
import time

from bench.freight.systems import GatewaySink
from bench.measure import sleep_until, summarize_latencies
from bench.workers import Period
from bench.writes.loads import Emit, LoadReport, check_rows

WRITE_INTERVAL_SECONDS = 30
UPDATE = "UPDATE states SET version = version + 1, weight_grams = weight_grams + id % 7"


def select_states(ids: str, version: int) -> str:
    """Returns a query for one row for each `id` of the relation `ids`."""
    return (
        f"SELECT id, {version}::BIGINT AS version, "
        f"['booked', 'departed', 'delivered'][(hash(id, {version}) % 3 + 1)::INT] AS status, "
        f"(hash(id, {version}, 1) % 20000000)::INT AS weight_grams, "
        f"(hash(id, {version}, 2) % 130000000) / 1e6 AS latitude FROM {ids}"
    )


def run_large_writes(emit: Emit, period: Period, sink: GatewaySink, row_count: int) -> None:
    """`states` has `row_count` rows, and each load two thirds as many."""
    load_row_count, latencies = row_count * 2 // 3, []
    with contextlib.closing(sink):
        rows = select_states(f"range({row_count}) t(id)", 0)
        sink.execute(f"CREATE OR REPLACE TABLE states AS {rows}")
        for index in itertools.count():
            scheduled_at = period.start_time + index * WRITE_INTERVAL_SECONDS
            if scheduled_at >= period.end_time:
                break
            sleep_until(scheduled_at)
            rows = select_states(f"range({load_row_count}) t(id)", index)
            sink.execute(UPDATE if index % 2 else f"CREATE OR REPLACE TABLE new_states AS {rows}")
            latencies.append(time.time() - scheduled_at)
        update_count = len(latencies) // 2
        total_count = update_count * row_count + (len(latencies) - update_count) * load_row_count
        latency = summarize_latencies(latencies)
        emit(LoadReport("large_writes", total_count, period.duration_seconds, latency))
        query = "SELECT count(*), min(version), max(version) FROM states"
        check_rows(emit, sink, query, (row_count, update_count, update_count))
