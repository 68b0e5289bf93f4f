"""The record of a dropped UNIQUE index does not refuse a new table with its table's name."""

import pytest

from tests.regressions.availability_support import import_database
from tests.regressions.nodes_support import SERVERS_ONLY
from tests.regressions.outcome_support import WrongOutcomeError, check_outcome, try_sql
from tests.regressions.test_failed_index_rebuild_admits_duplicates import SETUP


@pytest.mark.xfail(strict=True, raises=WrongOutcomeError, reason="DROP TABLE keeps the record")
def test_dropped_table_is_created_again(start_cluster):
    cluster = start_cluster(**SERVERS_ONLY)
    import_database(cluster, SETUP, "STORAGE_VERSION 'latest'")
    cluster.execute("DROP TABLE reports")
    for sql in ["CREATE TABLE reports (id BIGINT)", "INSERT INTO reports VALUES (1)"]:
        reply = try_sql(cluster, sql)
        check_outcome("error" not in reply, reply)
