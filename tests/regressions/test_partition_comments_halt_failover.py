"""A replay succeeds after the gateway has added a partition to a table whose expressions name a
type or a macro, and the table keeps its comments.

`python -m tests.regressions.test_partition_comments_halt_failover` writes the archive of a killed
cluster with such a WAL. Set `PAGELAYER_BINARY` to release 0.3.0, which halts on it.
"""

import concurrent.futures
import threading

import pyarrow as pa
import pytest

from harness import Cluster, wait_until
from tests.format_fixture import archive_killed_cluster
from tests.halted_fixture import HALTED_DIRECTORY
from tests.regressions.replay_support import (
    FORK_METRIC,
    assert_rows_survive_replays,
    create_arguments,
    fail_over,
)
from tests.test_recovery import open_halted_cluster

ROW_COUNT = 100_000
STAGING_ARGUMENT = "--gateway-arg=--staging-threshold=64KiB"
SEAL_METRICS = ["pagelayer_gateway_partition_rolls_total", FORK_METRIC]
# The binder evaluates the argument of a table function.
SLOW_BINDING_QUERY = "FROM events, range(coalesce(sleep_ms(1000)::INTEGER, 1))"
STATUS = "CREATE TYPE status AS ENUM ('open', 'void')"
DEFINITIONS = {
    "type": f"{STATUS};CREATE TABLE events (id BIGINT, state TEXT CHECK (state::status <> 'void'))",
    "macro": "CREATE MACRO is_valid(id) AS id >= 0;"
    "CREATE TABLE events (id BIGINT CHECK (is_valid(id)), state TEXT)",
    "generated": f"{STATUS}; CREATE TABLE events (id BIGINT, state TEXT, code AS (state::status))",
    "other_schema": "CREATE SCHEMA shared; CREATE TYPE shared.status AS ENUM ('open', 'void');"
    "CREATE TABLE events (id BIGINT, state TEXT CHECK (state::shared.status <> 'void'))",
}
# Every partition has the comments of the view.
QUERY = """SELECT count(*), (SELECT list(DISTINCT comment) FROM duckdb_columns()
    WHERE table_name LIKE 'events%' AND column_name = 'id') FROM events"""


def create_table(cluster, definition, *partition_arguments):
    cluster.execute(definition, "COMMENT ON COLUMN events.id IS 'It''s the key'")
    cluster.run_cli("table", "partition", "events", *partition_arguments)
    cluster.seal()


def load_rows(cluster):
    rows = pa.table({"id": range(ROW_COUNT), "state": ["open"] * ROW_COUNT})
    cluster.ingest("events", rows, mode="append")
    name = cluster.get_active_gateway()
    assert cluster.sum_metric("pagelayer_gateway_staged_loads_total", name) == 1


@pytest.mark.parametrize(
    ("case", "storage_version"), [*((case, "v2.0.0") for case in DEFINITIONS), ("type", "v1.2.0")]
)
def test_staged_load_survives_replays(start_cluster, case, storage_version):
    cluster = start_cluster(*create_arguments(storage_version), STAGING_ARGUMENT)
    create_table(cluster, DEFINITIONS[case])
    load_rows(cluster)
    assert_rows_survive_replays(cluster, QUERY, [(ROW_COUNT, ["It's the key"])])


def test_roll_without_a_checkpoint_survives_a_failover(start_cluster):
    """A Prepare makes DuckDB refuse the seal's checkpoint, but does not prevent the roll."""
    cluster = start_cluster(*create_arguments())
    create_table(cluster, DEFINITIONS["type"], "--max-rows", 100)
    name, is_done, row_count = cluster.get_active_gateway(), threading.Event(), 0

    def prepare_repeatedly():
        with cluster.connect_writer() as connection:
            while not is_done.is_set():
                with connection.cursor() as cursor:
                    cursor.adbc_prepare(SLOW_BINDING_QUERY)

    def roll_and_check_fork():
        nonlocal row_count
        cluster.execute("INSERT INTO events SELECT range, 'open' FROM range(100)")
        row_count += 100
        counts = {metric: cluster.sum_metric(metric, name) for metric in SEAL_METRICS}
        cluster.seal()
        return all(cluster.sum_metric(metric, name) > counts[metric] for metric in SEAL_METRICS)

    with concurrent.futures.ThreadPoolExecutor() as pool:
        futures = [pool.submit(prepare_repeatedly) for _ in range(2)]
        try:
            wait_until(roll_and_check_fork, "a seal rolls, and a fork replays the roll", 120)
        finally:
            is_done.set()
        for future in futures:
            future.result()
    assert cluster.query(QUERY) == [(row_count, ["It's the key"])]
    cluster.execute("INSERT INTO events SELECT 1, 'open'")
    fail_over(cluster)
    assert cluster.execute(QUERY) == [(row_count + 1, ["It's the key"])]


def test_changed_comments_survive_a_failover(start_cluster):
    cluster = start_cluster(*create_arguments())
    create_table(cluster, "CREATE TABLE events (id BIGINT, state TEXT)")
    cluster.execute(
        "COMMENT ON COLUMN events.id IS NULL",
        "COMMENT ON COLUMN events.state IS 'new'",
        "ALTER TABLE events RENAME state TO phase",
        "ALTER TABLE events RENAME TO history",
    )
    fail_over(cluster)
    query = "SELECT column_name, comment, count(*) FROM duckdb_columns() WHERE comment NOT NULL"
    assert cluster.execute(f"{query} GROUP BY ALL") == [("phase", "new", 2)]


def test_wal_that_halted_an_earlier_release_replays():
    with open_halted_cluster("partition_comments") as cluster:
        cluster.run_cli("sql", "SELECT 1")
        assert cluster.execute(QUERY) == [(ROW_COUNT, ["It's the key"])]


if __name__ == "__main__":
    with Cluster(STAGING_ARGUMENT, seal_interval="1h", mounts=0) as killed_cluster:
        create_table(killed_cluster, DEFINITIONS["type"])
        load_rows(killed_cluster)
        archive_killed_cluster(killed_cluster, HALTED_DIRECTORY / "partition_comments.tar.gz")
