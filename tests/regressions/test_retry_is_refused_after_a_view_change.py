"""A committed transaction's retry is not told to use a new key because a view has changed since."""

import pytest
from adbc_driver_manager import Error

from tests.regressions.availability_support import create_arguments
from tests.regressions.outcome_support import check_outcome
from tests.regressions.search_path_support import write_with_key

SETUP = """
    CREATE SCHEMA blue; CREATE TABLE blue.rates AS SELECT 1 AS id;
    CREATE SCHEMA green; CREATE TABLE green.rates AS SELECT 1 AS id;
    CREATE VIEW rates AS FROM blue.rates; CREATE TABLE totals (id BIGINT)"""


@pytest.mark.parametrize("session_sql", [None, "SET TimeZone = 'UTC'"])
def test_retry_is_a_duplicate_or_has_an_unknown_outcome(start_cluster, session_sql):
    cluster = start_cluster(*create_arguments())
    cluster.execute(SETUP)
    sql = "INSERT INTO totals FROM rates"
    write_with_key(cluster, "nightly", session_sql, sql, is_transaction=True)
    cluster.execute("CREATE OR REPLACE VIEW rates AS FROM green.rates")
    try:
        write_with_key(cluster, "nightly", session_sql, sql, is_transaction=True)
    except Error as error:
        check_outcome("check the tables" in str(error), error)
    assert cluster.execute("FROM totals") == [(1,)]
