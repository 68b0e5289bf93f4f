"""Generates a long history inside the gateway, so that its rows cross no network."""

import contextlib
import copy
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pyarrow as pa

from bench.freight import workload as data
from bench.freight.systems import Sink
from bench.freight.workload import POOL_ROW_COUNT, Job, Workload

# 32 row groups.
STATEMENT_ROW_COUNT = 3_932_160
CONNECTION_COUNT = 6


def generate_history(sink: Sink, workload: Workload) -> None:
    """Fills the empty event tables with the rows that `Workload.create_events` gives."""

    def fill_table(job: Job) -> None:
        with contextlib.closing(copy.copy(sink)) as connection:
            for start in range(0, job.history_row_count, STATEMENT_ROW_COUNT):
                end = min(start + STATEMENT_ROW_COUNT, job.history_row_count)
                connection.execute(
                    f"INSERT INTO {job.table_name} SELECT range, make_timestamp("
                    f"{data.FIRST_EVENT_MICROSECONDS} + range * 1000000 // {job.rows_per_second}), "
                    f"pool.* EXCLUDE (pool_index) FROM range({start}, {end}) JOIN pool "
                    f"ON pool_index = ({job.get_pool_index(0)} + range) % {POOL_ROW_COUNT} "
                    "ORDER BY range"
                )

    pool = pa.table(data.create_pool(workload.seed).slice(0, POOL_ROW_COUNT))
    pool = pool.append_column("pool_index", pa.array(np.arange(POOL_ROW_COUNT)))
    with contextlib.closing(copy.copy(sink)) as connection:
        connection.execute("DROP TABLE IF EXISTS pool")
        connection.load("pool", pool.to_reader())
        with ThreadPoolExecutor(CONNECTION_COUNT) as executor:
            list(executor.map(fill_table, workload.jobs))
        connection.execute("DROP TABLE pool")
