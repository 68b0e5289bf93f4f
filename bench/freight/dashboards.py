"""The dashboards' queries, and their expected answers computed with NumPy."""

import datetime
import functools
import hashlib
from collections.abc import Callable, Sequence
from typing import NamedTuple

import numpy as np

from bench.freight import workload as data
from bench.freight.workload import POOL_ROW_COUNT, Integers, Job, Workload
from harness.endpoints import Rows

WINDOW_SECONDS = 60
SCANNED_TABLE_COUNT = 4

Execute = Callable[[str], Rows]


class Dashboard(NamedTuple):
    """`kind` is "recent" (window aggregate, join, two key lookups) or "scan" (full group-by)."""

    kind: str
    job_index: int
    shipment_id: int

    def get_jobs(self, workload: Workload) -> list[Job]:
        if self.kind == "scan":
            return workload.jobs[:SCANNED_TABLE_COUNT]
        return [workload.jobs[self.job_index]]


def draw_dashboard(
    workload: Workload, generator: np.random.Generator, scan_fraction: float
) -> Dashboard:
    return Dashboard(
        "scan" if generator.random() < scan_fraction else "recent",
        int(generator.choice(workload.job_count, p=data.get_zipf_weights(workload.job_count))),
        int(data.SHIPMENT_COUNT ** generator.random()) - 1,
    )


def count_rows(execute: Execute, jobs: Sequence[Job]) -> list[int]:
    return [execute(f"SELECT count(*) FROM {job.table_name}")[0][0] for job in jobs]


def format_event_time(job: Job, event_id: int) -> str:
    offset = datetime.timedelta(microseconds=job.get_event_microseconds(event_id))
    return f"TIMESTAMP '{datetime.datetime(1970, 1, 1) + offset}'"


def get_window_start(job: Job, row_count: int) -> int:
    return max(0, row_count - WINDOW_SECONDS * job.rows_per_second)


def get_lookup_event_id(dashboard: Dashboard, row_count: int) -> int:
    return max(0, row_count - 1 - dashboard.shipment_id)


def run_dashboard(
    execute: Execute, workload: Workload, dashboard: Dashboard
) -> tuple[list[int], list[Rows]]:
    """Returns the row counts of the tables read, and each query's answer."""
    jobs = dashboard.get_jobs(workload)
    row_counts = count_rows(execute, jobs)
    if dashboard.kind == "scan":
        tables = " UNION ALL ".join(f"FROM {job.table_name}" for job in jobs)
        queries = [
            "SELECT origin_hub, count(*), sum(weight_grams), sum(charge_cents) "
            f"FROM ({tables}) GROUP BY ALL ORDER BY ALL"
        ]
    else:
        job, row_count = jobs[0], row_counts[0]
        window = f"event_time >= {format_event_time(job, get_window_start(job, row_count))}"
        queries = [
            "SELECT status, count(*), sum(weight_grams) "
            f"FROM {job.table_name} WHERE {window} GROUP BY ALL ORDER BY ALL",
            f"SELECT region, count(*), sum(charge_cents) FROM {job.table_name} "
            f"JOIN carriers USING (carrier_id) WHERE {window} GROUP BY ALL ORDER BY ALL",
            f"SELECT shipment_id, tracking_code, charge_cents FROM {job.table_name} "
            f"WHERE event_id = {get_lookup_event_id(dashboard, row_count)}",
            f"SELECT * FROM shipments WHERE shipment_id = {dashboard.shipment_id}",
        ]
    return row_counts, [execute(query) for query in queries]


def compute_digest(answers: Sequence[Rows]) -> str:
    return hashlib.blake2b(repr(list(answers)).encode(), digest_size=8).hexdigest()


def count_pool_uses(job: Job, start: int, end: int) -> Integers:
    """Returns how often each pool row occurs among the events `start` to `end` of `job`."""
    cycle_count, remainder = divmod(end - start, POOL_ROW_COUNT)
    uses = np.full(POOL_ROW_COUNT, cycle_count, np.int64)
    uses[:remainder] += 1
    return np.roll(uses, job.get_pool_index(start))


def aggregate(uses: Integers, groups: Integers, labels: Sequence[object], *sums: Integers) -> Rows:
    """Returns (label, count, sums...) for each nonempty group. `labels` are in sorted order."""
    totals = np.zeros((1 + len(sums), len(labels)), np.int64)
    for total, values in zip(totals, [uses, *(uses * column for column in sums)], strict=True):
        np.add.at(total, groups, values)
    return [(label, *row) for label, row in zip(labels, totals.T.tolist(), strict=True) if row[0]]


@functools.lru_cache(maxsize=65_536)
def compute_window_answers(seed: int, job: Job, row_count: int) -> list[Rows]:
    pool = data.create_pool_columns(seed)
    uses = count_pool_uses(job, get_window_start(job, row_count), row_count)
    return [
        aggregate(uses, pool["status"], data.STATUSES, pool["weight_grams"]),
        aggregate(uses, pool["carrier_id"] % len(data.REGIONS), data.REGIONS, pool["charge_cents"]),
    ]


def compute_expected_answers(
    workload: Workload, dashboard: Dashboard, row_counts: Sequence[int]
) -> list[Rows]:
    pool = data.create_pool_columns(workload.seed)
    jobs = dashboard.get_jobs(workload)
    if dashboard.kind == "scan":
        uses = np.sum(
            [count_pool_uses(job, 0, count) for job, count in zip(jobs, row_counts, strict=True)], 0
        )
        hubs = range(data.HUB_COUNT)
        return [
            aggregate(uses, pool["origin_hub"], hubs, pool["weight_grams"], pool["charge_cents"])
        ]
    index = jobs[0].get_pool_index(get_lookup_event_id(dashboard, row_counts[0]))
    event = (
        int(pool["shipment_id"][index]),
        f"FRT-{pool['tracking_code'][index]}",
        int(pool["charge_cents"][index]),
    )
    return [
        *compute_window_answers(workload.seed, jobs[0], row_counts[0]),
        [event],
        [data.get_shipment(dashboard.shipment_id)],
    ]


@functools.cache
def create_check_terms(seed: int) -> dict[str, Integers]:
    """Returns an SQL expression for each payload column, with its value in each pool row."""
    pool = data.create_pool_columns(seed)
    phrase_lengths = np.array(list(map(len, data.NOTE_PHRASES)))
    plain_columns = ["shipment_id", "carrier_id", "origin_hub", "destination_hub", "weight_grams"]
    return {
        **{name: pool[name] for name in [*plain_columns, "charge_cents"]},
        **{f"round({name} * 1e6)::BIGINT": pool[name] for name in ["latitude", "longitude"]},
        "strlen(status)": np.array(list(map(len, data.STATUSES)))[pool["status"]],
        "tracking_code[-8:]::BIGINT": pool["tracking_code"] % 10**8,
        "strlen(note)": phrase_lengths[pool["first_phrase"]]
        + phrase_lengths[pool["second_phrase"]]
        + 12,
    }


def are_events_intact(
    execute: Execute, seed: int, job: Job, start: int, end: int, is_tail: bool = True
) -> bool:
    """Checks sums over every column of the events `start` to `end`. No event follows a tail."""
    if start >= end:
        return True
    terms = create_check_terms(seed)
    uses = count_pool_uses(job, start, end)
    actual = execute(
        "SELECT count(*), sum(event_id), epoch_us(max(event_time)), "
        + ", ".join(f"sum({term})" for term in terms)
        + f" FROM {job.table_name} WHERE event_id >= {start}"
        + ("" if is_tail else f" AND event_id < {end}")
    )
    expected = (
        end - start,
        (start + end - 1) * (end - start) // 2,
        job.get_event_microseconds(end - 1),
        *(int(uses @ values) for values in terms.values()),
    )
    return actual == [expected]
