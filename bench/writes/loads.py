"""Long writes that run beside the ingest jobs, on tables of their own. Each checks its result."""

import contextlib
import time
from collections.abc import Callable, Iterator
from typing import Any, NamedTuple

import pyarrow as pa

from bench.freight.systems import GatewaySink
from bench.freight.workload import Workload
from bench.measure import Summary, sleep_until
from bench.workers import Failure, Period

Emit = Callable[[Any], None]
BATCH_ROW_COUNT = 61_440
CALIBRATION_SECONDS = 1


class LoadReport(NamedTuple):
    name: str
    row_count: int
    seconds: float
    latency: Summary | None = None
    attempt_count: int = 1


def check_rows(emit: Emit, sink: GatewaySink, query: str, expected: tuple[int, ...]) -> None:
    actual = tuple(column[0].as_py() for column in sink.query(query).columns)
    if actual != expected:
        emit(Failure(f"{query} returned {actual}, expected {expected}"))


def run_stream(
    emit: Emit,
    period: Period,
    sink: GatewaySink,
    table_name: str,
    row_count: int,
    duration_seconds: float,
    delay_seconds: float,
) -> None:
    """One atomic ingest, spread over `duration_seconds`. After a failover it starts again."""
    workload = Workload()
    job = workload.jobs[0]
    start_time = period.start_time + delay_seconds
    schema = workload.create_events(job, 0, 0).schema
    # A paced stream sends at least one batch a second.
    step = min(BATCH_ROW_COUNT, max(1, int(row_count / max(duration_seconds, 1))))

    def create_batches() -> Iterator[pa.RecordBatch]:
        for start in range(0, row_count, step):
            sleep_until(start_time + duration_seconds * start / row_count)
            yield workload.create_events(job, start, min(step, row_count - start))

    def send_stream(cursor: Any) -> None:
        if sink.attempt_count > 1:
            cursor.execute(f"TRUNCATE {table_name}")
        reader = pa.RecordBatchReader.from_batches(schema, create_batches())
        cursor.adbc_ingest(table_name, reader, "append")

    with contextlib.closing(sink):
        sink.ingest(table_name, schema.empty_table(), "replace")
        sink.call_with_retries(send_stream)
        emit(LoadReport(table_name, row_count, time.time() - start_time, None, sink.attempt_count))
        query = f"SELECT count(*), sum(event_id)::BIGINT FROM {table_name}"
        check_rows(emit, sink, query, (row_count, row_count * (row_count - 1) // 2))


def run_create_table_as(
    emit: Emit, period: Period, sink: GatewaySink, duration_seconds: float
) -> None:
    """Hashes each shipment on every core, as often as takes at least `duration_seconds`."""

    def create_query(repeat_count: int) -> str:
        return (
            "SELECT shipment_id, count(*) AS hash_count, min(md5(customer || salt)) AS signature "
            f"FROM shipments, range({repeat_count}) AS salts(salt) GROUP BY ALL"
        )

    with contextlib.closing(sink):
        repeat_count, seconds = 1, 0.0
        while seconds < CALIBRATION_SECONDS:
            repeat_count, started_at = repeat_count * 2, time.time()
            sink.query(f"SELECT max(signature) FROM ({create_query(repeat_count)})")
            seconds = time.time() - started_at
        repeat_count = round(1.2 * repeat_count * duration_seconds / seconds)
        sleep_until(period.start_time)
        started_at = time.time()
        sink.execute(f"CREATE OR REPLACE TABLE signatures AS {create_query(repeat_count)}")
        seconds = time.time() - started_at
        shipment_count = sink.query("SELECT count(*) FROM shipments")[0][0].as_py()
        emit(LoadReport("create_table_as", shipment_count, seconds))
        query = "SELECT count(*), min(hash_count), max(hash_count) FROM signatures"
        check_rows(emit, sink, query, (shipment_count, repeat_count, repeat_count))
