"""A write that DuckDB refuses changes no stored table."""

import contextlib

import pyarrow as pa
import pytest
from adbc_driver_manager import Error

from tests.regressions.guard_support import (
    execute,
)
from tests.regressions.nodes_support import SERVERS_ONLY
from tests.regressions.outcome_support import (
    WrongOutcomeError,
    check_one_of,
    try_sql,
)


@pytest.fixture
def events_cluster(start_cluster):
    cluster = start_cluster(**SERVERS_ONLY)
    cluster.execute("CREATE TABLE events AS FROM range(3) t(id)")
    return cluster


def check_unchanged(cluster):
    check_one_of(cluster.execute("FROM events ORDER BY id"), [(0,), (1,), (2,)])


@pytest.mark.xfail(
    strict=True, raises=WrongOutcomeError, reason="RECURSIVE hides the statement's target"
)
def test_recursive_view_does_not_replace_a_partitioned_table(events_cluster):
    events_cluster.run_cli("table", "partition", "events")
    try_sql(events_cluster, "CREATE OR REPLACE RECURSIVE VIEW events(id) AS SELECT 1")
    check_unchanged(events_cluster)


@pytest.mark.xfail(
    strict=True, raises=WrongOutcomeError, reason="an ingest ignores a temporary view"
)
def test_ingest_does_not_reach_a_table_that_a_temporary_view_shadows(events_cluster):
    with events_cluster.connect_writer() as connection, connection.cursor() as cursor:
        execute(connection, "CREATE TEMPORARY VIEW events AS SELECT 1 AS id")
        with contextlib.suppress(Error):
            cursor.adbc_ingest("events", pa.table({"id": [9]}), mode="append")
    check_unchanged(events_cluster)


@pytest.mark.xfail(
    strict=True, raises=WrongOutcomeError, reason="the options of BEGIN are discarded"
)
def test_read_only_transaction_deletes_nothing(events_cluster):
    try_sql(events_cluster, "BEGIN READ ONLY; DELETE FROM events; COMMIT")
    check_unchanged(events_cluster)
