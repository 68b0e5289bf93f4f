"""The seeded freight data set.

Row `event_id` of a job's table is a pure function of the seed, so any answer can be computed
without a database. Payload columns cycle through a pool of random rows, which makes a batch a
zero-copy slice plus two computed columns.
"""

import argparse
import functools
from dataclasses import dataclass

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

# Prime, and more than two row groups, so that no two blocks of a column are equal.
POOL_ROW_COUNT = 262_147
CARRIER_COUNT = 200
SHIPMENT_COUNT = 200_000
HUB_COUNT = 300
# Its multiples modulo 1 spread the clients' phases evenly.
GOLDEN_RATIO = 0.6180339887
FIRST_EVENT_MICROSECONDS = 1_767_225_600_000_000
STATUSES = ["booked", "customs_hold", "delivered", "departed", "in_transit", "picked_up"]
REGIONS = ["africa", "americas", "asia", "europe", "oceania"]
NOTE_PHRASES = [
    "pallet scanned",
    "seal verified",
    "dock assigned",
    "weight checked",
    "driver changed",
    "held for review",
    "route updated",
    "papers received",
]

Integers = NDArray[np.int64]


def get_zipf_weights(count: int) -> NDArray[np.float64]:
    weights = 1 / np.arange(1, count + 1, dtype=np.float64)
    return weights / float(weights.sum())


@dataclass(frozen=True)
class Job:
    """One ingest job and its table."""

    index: int
    rows_per_second: int
    batch_row_count: int
    history_row_count: int

    @property
    def table_name(self) -> str:
        return f"events_{self.index:03}"

    @property
    def batch_interval_seconds(self) -> float:
        return self.batch_row_count / self.rows_per_second

    def get_pool_index(self, event_id: int) -> int:
        return (self.index * 7919 + event_id) % POOL_ROW_COUNT

    def get_event_microseconds(self, event_id: int) -> int:
        return FIRST_EVENT_MICROSECONDS + event_id * 1_000_000 // self.rows_per_second


@dataclass(frozen=True)
class Workload:
    seed: int = 1
    job_count: int = 120
    rows_per_second: int = 150_000
    # A job sends a batch every `batch_seconds`, or sooner when it has `max_batch_rows`.
    max_batch_rows: int = 5000
    # Each table starts with this many seconds of its job's rows.
    history_seconds: int = 60
    batch_seconds: int = 1

    @functools.cached_property
    def jobs(self) -> list[Job]:
        rates = np.ceil(get_zipf_weights(self.job_count) * self.rows_per_second).astype(int)
        return [
            Job(
                index,
                rate,
                min(rate * self.batch_seconds, self.max_batch_rows),
                rate * self.history_seconds,
            )
            for index, rate in enumerate(rates.tolist())
        ]

    def create_events(self, job: Job, first_event_id: int, row_count: int) -> pa.RecordBatch:
        """Returns `row_count` rows, at most `POOL_ROW_COUNT`, of about 140 bytes each."""
        payload = create_pool(self.seed).slice(job.get_pool_index(first_event_id), row_count)
        event_ids = np.arange(first_event_id, first_event_id + row_count, dtype=np.int64)
        times = FIRST_EVENT_MICROSECONDS + event_ids * 1_000_000 // job.rows_per_second
        return pa.record_batch(
            [pa.array(event_ids), pa.array(times, pa.timestamp("us")), *payload.columns],
            ["event_id", "event_time", *payload.schema.names],
        )

    def stream_history(self, job: Job) -> pa.RecordBatchReader:
        step = 61_440
        return pa.RecordBatchReader.from_batches(
            self.create_events(job, 0, 0).schema,
            (
                self.create_events(job, start, min(step, job.history_row_count - start))
                for start in range(0, job.history_row_count, step)
            ),
        )


def add_workload_arguments(
    parser: argparse.ArgumentParser, history_seconds: int = Workload.history_seconds
) -> None:
    add = parser.add_argument
    add("--seed", type=int, default=Workload.seed)
    add("--jobs", type=int, default=Workload.job_count)
    add("--rows-per-second", type=int, default=Workload.rows_per_second)
    add("--max-batch-rows", type=int, default=Workload.max_batch_rows)
    add("--history-seconds", type=int, default=history_seconds, help="preloaded rows")


def parse_workload(arguments: argparse.Namespace) -> Workload:
    return Workload(
        arguments.seed,
        arguments.jobs,
        arguments.rows_per_second,
        arguments.max_batch_rows,
        max(1, arguments.history_seconds),
    )


@functools.cache
def create_pool_columns(seed: int) -> dict[str, Integers]:
    """Returns the integers from which the pool's rows are built."""
    generator = np.random.default_rng(seed)

    def draw_skewed(count: int) -> Integers:
        return generator.choice(count, POOL_ROW_COUNT, p=get_zipf_weights(count))

    def draw_uniform(low: int, high: int) -> Integers:
        return generator.integers(low, high, POOL_ROW_COUNT)

    return {
        "shipment_id": draw_skewed(SHIPMENT_COUNT),
        "carrier_id": draw_skewed(CARRIER_COUNT),
        "origin_hub": draw_skewed(HUB_COUNT),
        "destination_hub": draw_skewed(HUB_COUNT),
        "status": draw_skewed(len(STATUSES)),
        "weight_grams": draw_uniform(100, 20_000_000),
        "charge_cents": draw_uniform(500, 900_000),
        "latitude": draw_uniform(-60_000_000, 70_000_000),
        "longitude": draw_uniform(-180_000_000, 180_000_000),
        "tracking_code": draw_uniform(10**15, 10**16),
        "first_phrase": draw_skewed(len(NOTE_PHRASES)),
        "second_phrase": draw_uniform(0, len(NOTE_PHRASES)),
        "note_number": draw_uniform(10**7, 10**8),
    }


@functools.cache
def create_pool(seed: int) -> pa.RecordBatch:
    """Returns the pool twice in a row, so that every batch is one contiguous slice."""
    columns = {name: np.tile(values, 2) for name, values in create_pool_columns(seed).items()}
    phrases = pa.array(NOTE_PHRASES)

    def format_integers(name: str) -> pa.Array:
        return pa.array(columns[name]).cast(pa.string())

    return pa.record_batch(
        {
            "shipment_id": columns["shipment_id"],
            "carrier_id": columns["carrier_id"].astype(np.int32),
            "origin_hub": columns["origin_hub"].astype(np.int16),
            "destination_hub": columns["destination_hub"].astype(np.int16),
            "status": pa.array(STATUSES).take(columns["status"]),
            "weight_grams": columns["weight_grams"].astype(np.int32),
            "charge_cents": columns["charge_cents"],
            "latitude": columns["latitude"] / 1e6,
            "longitude": columns["longitude"] / 1e6,
            "tracking_code": pc.binary_join_element_wise(
                "FRT", format_integers("tracking_code"), "-"
            ),
            "note": pc.binary_join_element_wise(
                phrases.take(columns["first_phrase"]),
                phrases.take(columns["second_phrase"]),
                format_integers("note_number"),
                ", ",
            ),
        }
    )


def get_carrier(carrier_id: int) -> tuple[int, str, str]:
    return carrier_id, f"Carrier {carrier_id:03}", REGIONS[carrier_id % len(REGIONS)]


def get_shipment(shipment_id: int) -> tuple[int, str, int]:
    return shipment_id, f"Customer {shipment_id * 7919 % 5003}", shipment_id * 104_729 % 1_000_003


def create_carriers() -> pa.Table:
    rows = map(get_carrier, range(CARRIER_COUNT))
    return pa.table(list(map(list, zip(*rows, strict=True))), ["carrier_id", "name", "region"])


def create_shipments() -> pa.Table:
    rows = map(get_shipment, range(SHIPMENT_COUNT))
    names = ["shipment_id", "customer", "insured_cents"]
    return pa.table(list(map(list, zip(*rows, strict=True))), names)
