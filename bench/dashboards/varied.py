"""The varied mix: 600 dashboards, drawn by Zipf, of which a third use `now()`.

The mix was fixed before any tuning. Changing it invalidates every figure that names it.
"""

import functools
import time
from typing import Any, NamedTuple

import numpy as np

from bench.freight import workload as data
from bench.freight.dashboards import Execute, aggregate, count_rows, format_event_time
from bench.freight.workload import POOL_ROW_COUNT, Integers, Job, Workload
from harness.endpoints import Rows

DASHBOARD_COUNT = 600
# By popularity rank, repeated.
KINDS = ["month", "live", "top", "join", "live", "month", "top", "live", "join"]
MONTH_SECONDS = 30 * 86_400
TOP_SECONDS = 300
RECENT_SECONDS = 60
TOP_ROW_COUNT = 10
MICROSECONDS = 1_000_000


@functools.cache
def select_pool_rows(seed: int, column: str, value: int) -> dict[str, Integers]:
    pool = data.create_pool_columns(seed)
    indexes = np.flatnonzero(pool[column] == value)
    names = ["status", "shipment_id", "charge_cents"]
    return {"index": indexes, **{name: pool[name][indexes] for name in names}}


def count_uses(rows: dict[str, Integers], job: Job, start_microseconds: int, end: int) -> Integers:
    """How often each of `rows` occurs among the events from `start_microseconds` to id `end`."""
    elapsed = start_microseconds - data.FIRST_EVENT_MICROSECONDS
    start = min(end, max(0, -(-elapsed * job.rows_per_second // MICROSECONDS)))
    first_ids = (rows["index"] - job.get_pool_index(0)) % POOL_ROW_COUNT
    return (end - 1 - first_ids) // POOL_ROW_COUNT - (start - 1 - first_ids) // POOL_ROW_COUNT


def compute_totals(rows: dict[str, Integers], uses: Integers) -> Rows:
    return aggregate(uses, rows["status"], data.STATUSES, rows["charge_cents"])


def compute_top_shipments(rows: dict[str, Integers], uses: Integers) -> Rows:
    # The sums are far below 2**53, so they are exact.
    sums = np.bincount(rows["shipment_id"], uses * rows["charge_cents"]).astype(np.int64)
    ids = np.flatnonzero(sums)
    top_ids = ids[np.argsort(-sums[ids], kind="stable")[:TOP_ROW_COUNT]]
    return list(zip(top_ids.tolist(), sums[top_ids].tolist(), strict=True))


def get_window_start(job: Job, row_count: int, seconds: int) -> int:
    """Returns the event id `seconds` before the start of the table's newest minute."""
    return (row_count // job.rows_per_second // 60 * 60 - seconds) * job.rows_per_second


class VariedDashboard(NamedTuple):
    """Counts its tables, and then runs the queries of its `kind`, filtered by one value."""

    seed: int
    kind: str
    jobs: tuple[Job, ...]
    filter_column: str
    filter_value: int

    def get_start(self, row_count: int) -> int:
        seconds = {"month": MONTH_SECONDS, "top": TOP_SECONDS, "join": RECENT_SECONDS}[self.kind]
        return get_window_start(self.jobs[0], row_count, seconds)

    def run(self, execute: Execute, lag_seconds: int) -> Any:
        """The data's clock is `lag_seconds` behind the wall clock."""

        def format_source(start: str, job: Job = self.jobs[0]) -> str:
            condition = f"{self.filter_column} = {self.filter_value}"
            return f"FROM {job.table_name} WHERE event_time >= {start} AND {condition}"

        def query_totals(start: str, extra: str = "") -> Rows:
            columns = f"status, count(*), sum(charge_cents)::BIGINT{extra}"
            return execute(f"SELECT {columns} {format_source(start)} GROUP BY 1 ORDER BY 1")

        def query_top(start: str, extra: str = "") -> Rows:
            return execute(
                f"SELECT shipment_id, sum(charge_cents)::BIGINT{extra} {format_source(start)} "
                f"GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT {TOP_ROW_COUNT}"
            )

        started_at = time.time()
        row_counts = count_rows(execute, self.jobs)
        if self.kind == "live":
            answers = [
                query(
                    f"(now() AT TIME ZONE 'UTC') - INTERVAL {lag_seconds + seconds} SECOND",
                    ", epoch_us(now())",
                )
                for query, seconds in [(query_totals, RECENT_SECONDS), (query_top, TOP_SECONDS)]
            ]
            return row_counts, answers, (started_at, time.time(), lag_seconds)
        start = format_event_time(self.jobs[0], self.get_start(row_counts[0]))
        if self.kind == "join":
            answer = execute(
                "SELECT a.status, count(*), sum(b.charge_cents)::BIGINT "
                f"FROM ({format_source(start)}) a JOIN ({format_source(start, self.jobs[1])}) b "
                "USING (tracking_code) GROUP BY 1 ORDER BY 1"
            )
        else:
            answer = query_top(start) if self.kind == "top" else query_totals(start)
        return row_counts, [answer], None

    def is_correct(self, observation: Any, clock_error_seconds: float = 0.001) -> bool:
        row_counts, answers, clock = observation
        rows = select_pool_rows(self.seed, self.filter_column, self.filter_value)
        job, row_count = self.jobs[0], row_counts[0]
        if self.kind != "live":
            start = job.get_event_microseconds(self.get_start(row_count))
            uses = count_uses(rows, job, start, row_count)
            if self.kind == "join":
                uses = uses * count_uses(rows, self.jobs[1], start, row_counts[1])
            compute = compute_top_shipments if self.kind == "top" else compute_totals
            return bool(answers == [compute(rows, uses)])
        started_at, finished_at, lag_seconds = clock
        panels = [(compute_totals, RECENT_SECONDS), (compute_top_shipments, TOP_SECONDS)]
        for answer, (compute, seconds) in zip(answers, panels, strict=True):
            now = answer[0][-1] if answer else int(finished_at * MICROSECONDS)
            uses = count_uses(rows, job, now - (lag_seconds + seconds) * MICROSECONDS, row_count)
            error_seconds = max(started_at - now / MICROSECONDS, now / MICROSECONDS - finished_at)
            is_current = error_seconds <= clock_error_seconds
            if not is_current or answer != [(*row, now) for row in compute(rows, uses)]:
                return False
        return True


@functools.cache
def create_dashboards(workload: Workload) -> list[VariedDashboard]:
    """In the order of their popularity."""
    generator = np.random.default_rng([workload.seed, DASHBOARD_COUNT])
    dashboards: dict[VariedDashboard, None] = {}
    while len(dashboards) < DASHBOARD_COUNT:
        kind = KINDS[len(dashboards) % len(KINDS)]
        weights = data.get_zipf_weights(workload.job_count)
        indexes = generator.choice(workload.job_count, 1 + (kind == "join"), False, weights)
        if kind == "month":
            # It reads a whole table, so the largest sixth of the tables is left to the scanners.
            indexes = generator.integers(workload.job_count // 6, workload.job_count, 1)
        column, count = [("carrier_id", data.CARRIER_COUNT), ("origin_hub", data.HUB_COUNT)][
            generator.integers(2)
        ]
        value = int(generator.choice(count, p=data.get_zipf_weights(count)))
        jobs = tuple(workload.jobs[index] for index in indexes)
        dashboards[VariedDashboard(workload.seed, kind, jobs, column, value)] = None
    return list(dashboards)
