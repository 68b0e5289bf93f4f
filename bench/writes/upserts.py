"""Keyed upserts: through a temporary staging table on the gateway, and in embedded DuckDB."""

import contextlib
import functools
import itertools
import tempfile
import time
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

import adbc_driver_flightsql.dbapi as flight_sql
import duckdb
import numpy as np
import pagelayer
import pyarrow as pa

from bench.freight.systems import GatewaySink
from bench.freight.workload import POOL_ROW_COUNT, Integers, create_pool
from bench.measure import sleep_until, summarize_latencies
from bench.workers import Period
from bench.writes.loads import Emit, LoadReport, check_rows

TABLE_NAME = "shipment_states"
PAYLOAD_COLUMNS = ["status", "origin_hub", "weight_grams", "latitude", "longitude"]
CREATE_TABLE = (
    f"CREATE OR REPLACE TABLE {TABLE_NAME} (shipment_id BIGINT PRIMARY KEY, version BIGINT, "
    "status VARCHAR, origin_hub SMALLINT, weight_grams INTEGER, latitude DOUBLE, longitude DOUBLE)"
)
UPSERT = f"INSERT OR REPLACE INTO {TABLE_NAME} FROM staging"
CHECK = f"SELECT count(*), sum(version)::BIGINT FROM {TABLE_NAME}"
# Of a batch's keys, this share is new. The others are among the newest keys.
NEW_KEY_FRACTION = 0.2
UPDATED_KEY_WINDOW = 200_000


@dataclass(frozen=True)
class UpsertOptions:
    batch_row_count: int
    # None: each batch is sent when the previous one is acknowledged.
    rows_per_second: int | None


def get_keys(batch_index: int, row_count: int) -> Integers:
    new_key_count = int(row_count * NEW_KEY_FRACTION)
    first_new_key = UPDATED_KEY_WINDOW + batch_index * new_key_count
    generator = np.random.default_rng(batch_index)
    ages = generator.choice(UPDATED_KEY_WINDOW, row_count - new_key_count, replace=False)
    return np.concatenate([first_new_key - 1 - ages, first_new_key + np.arange(new_key_count)])


def create_batch(batch_index: int, row_count: int) -> pa.Table:
    payload = create_pool(1).slice(batch_index * 7919 % POOL_ROW_COUNT, row_count)
    return pa.table(
        {
            "shipment_id": get_keys(batch_index, row_count),
            "version": np.full(row_count, batch_index + 1),
            **{name: payload[name] for name in PAYLOAD_COLUMNS},
        }
    )


def compute_expected_totals(batch_count: int, row_count: int) -> tuple[int, int]:
    versions = np.zeros(UPDATED_KEY_WINDOW + batch_count * row_count, np.int64)
    for batch_index in range(batch_count):
        versions[get_keys(batch_index, row_count)] = batch_index + 1
    return int(np.count_nonzero(versions)), int(versions.sum())


def time_upserts(
    emit: Emit,
    period: Period,
    name: str,
    options: UpsertOptions,
    upsert: Callable[[pa.Table], object],
) -> tuple[int, int]:
    """Returns the expected answer to `CHECK`."""
    latencies = []
    for batch_index in itertools.count():
        batch = create_batch(batch_index, options.batch_row_count)
        scheduled_at = max(time.time(), period.start_time)
        if options.rows_per_second:
            scheduled_at = period.start_time + batch_index * len(batch) / options.rows_per_second
        if max(scheduled_at, time.time()) >= period.end_time:
            break
        sleep_until(scheduled_at)
        upsert(batch)
        latencies.append(time.time() - scheduled_at)
    row_count = len(latencies) * options.batch_row_count
    emit(
        LoadReport(name, row_count, time.time() - period.start_time, summarize_latencies(latencies))
    )
    return compute_expected_totals(len(latencies), options.batch_row_count)


def run_gateway_upserts(
    emit: Emit, period: Period, sink: GatewaySink, options: UpsertOptions
) -> None:
    def send_batch(batch: pa.Table, cursor: flight_sql.Cursor) -> None:
        cursor.adbc_ingest("staging", batch, "replace", temporary=True)
        cursor.execute(UPSERT)

    def upsert(batch: pa.Table) -> None:
        """Each attempt creates the staging table, so it can run in a new session."""
        call = functools.partial(send_batch, batch)
        try:
            sink.call_with_retries(call, may_create_state=False)
        except pagelayer.SessionLostError:
            sink.close()
            sink.call_with_retries(call, may_create_state=False)

    with contextlib.closing(sink):
        sink.execute(CREATE_TABLE)
        expected = time_upserts(emit, period, "upserts", options, upsert)
        check_rows(emit, sink, CHECK, expected)


def run_embedded_upserts(emit: Emit, period: Period, options: UpsertOptions) -> None:
    """DuckDB's defaults, on a local file, straight from Arrow."""
    with (
        tempfile.TemporaryDirectory() as directory,
        duckdb.connect(Path(directory, "embedded.duckdb")) as connection,
    ):
        connection.execute(CREATE_TABLE)
        time_upserts(
            emit,
            period,
            "embedded_upserts",
            options,
            lambda batch: connection.register("staging", batch).execute(UPSERT),
        )
