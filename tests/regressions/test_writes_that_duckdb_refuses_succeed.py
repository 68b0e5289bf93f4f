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


def test_recursive_view_does_not_replace_a_partitioned_table(events_cluster):
    events_cluster.run_cli("table", "partition", "events")
    try_sql(events_cluster, "CREATE OR REPLACE RECURSIVE VIEW events(id) AS SELECT 1")
    check_unchanged(events_cluster)


@pytest.mark.parametrize("mode", ["append", "create_append"])
def test_ingest_does_not_reach_a_table_that_a_temporary_view_shadows(events_cluster, mode):
    with events_cluster.connect_writer() as connection, connection.cursor() as cursor:
        execute(connection, "CREATE TEMPORARY VIEW events AS SELECT 1 AS id")
        with contextlib.suppress(Error):
            cursor.adbc_ingest("events", pa.table({"id": [9]}), mode=mode)
    check_unchanged(events_cluster)


def test_read_only_transaction_deletes_nothing(events_cluster):
    for begin in ["BEGIN READ ONLY", "START TRANSACTION READ /* comment */ ONLY"]:
        for sql in ["DELETE FROM events", "INSERT INTO events VALUES (9)", "DROP TABLE events"]:
            reply = try_sql(events_cluster, f"{begin}; {sql}; COMMIT")
            check_unchanged(events_cluster)
            assert "READ ONLY" in reply["error"]


def test_read_only_transaction_reads_and_ends_with_its_commit(events_cluster):
    events_cluster.execute(
        """BEGIN READ ONLY; CREATE TEMPORARY TABLE ids AS FROM events; FROM ids; COMMIT;
        DELETE FROM events WHERE id = 0;
        BEGIN READ WRITE; DELETE FROM events WHERE id = 1; COMMIT"""
    )
    assert events_cluster.execute("FROM events") == [(2,)]


def test_read_only_transaction_refuses_only_what_changes_the_database(events_cluster):
    events_cluster.execute("CREATE SEQUENCE ids; CREATE VIEW next_id AS SELECT nextval('ids')")
    events_cluster.execute("FROM next_id")
    for sql in [
        "FROM query_table('event' || 's')",
        "SELECT currval('ids')",
        "CREATE TEMPORARY SEQUENCE local_ids; SELECT nextval('local_ids')",
        "CREATE TEMPORARY TABLE wide AS PIVOT events ON id; DROP TABLE IF EXISTS wide",
    ]:
        events_cluster.execute(f"BEGIN READ ONLY; {sql}; COMMIT")
    for sql in ["FROM next_id", "SELECT setval('ids', 9)", "CREATE SCHEMA added"]:
        assert "READ ONLY" in try_sql(events_cluster, f"BEGIN READ ONLY; {sql}; COMMIT")["error"]
