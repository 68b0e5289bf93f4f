"""A valid statement on a partitioned table succeeds while staged loads commit into that table."""

import itertools
import threading
from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa

PLANNER_COUNT = 4
LOAD_COUNT = 40
# Planning it takes so long that nearly every load commits while a statement is being planned.
SOURCE_QUERY = " UNION ALL ".join(f"SELECT abs({number})" for number in range(500))


def test_statement_is_not_refused_beside_staged_loads(start_cluster):
    cluster = start_cluster("--gateway-arg=--staging-threshold=4KiB", mounts=0)
    cluster.execute(
        "CREATE TABLE events (id BIGINT)", "ALTER TABLE events SET (partition_max_rows = 10)"
    )
    has_ended = threading.Event()

    def prepare_inserts():
        try:
            with cluster.connect_writer() as connection, connection.cursor() as cursor:
                for number in itertools.takewhile(
                    lambda _: not has_ended.is_set(), itertools.count()
                ):
                    # A distinct text bypasses the statement cache.
                    cursor.adbc_prepare(f"INSERT INTO events {SOURCE_QUERY} + {number}")
        finally:
            has_ended.set()

    with ThreadPoolExecutor(PLANNER_COUNT) as executor:
        planners = [executor.submit(prepare_inserts) for _ in range(PLANNER_COUNT)]
        try:
            for _ in itertools.takewhile(lambda _: not has_ended.is_set(), range(LOAD_COUNT)):
                # The seal starts an empty partition, and the load's commit drops it.
                cluster.seal()
                cluster.ingest("events", pa.table({"id": range(1000)}), mode="append")
        finally:
            has_ended.set()
    for planner in planners:
        planner.result()
