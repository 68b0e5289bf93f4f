"""A filter on the date of a TIMESTAMPTZ column matches all rows of a day with 25 hours."""

import datetime

import pytest

from harness.query import QueryClient
from tests.regressions.guard_support import (
    execute,
)
from tests.regressions.outcome_support import (
    WrongOutcomeError,
    check_one_of,
    create_schema,
)


@pytest.mark.xfail(
    strict=True, raises=WrongOutcomeError, reason="DuckDB widens the bound by too little"
)
@pytest.mark.parametrize("server", ["gateway", "query_service"])
def test_row_in_the_last_hour_matches_its_date(shared_cluster, server):
    with create_schema(shared_cluster) as schema:
        shared_cluster.execute(
            f"CREATE TABLE {schema}.events AS SELECT TIMESTAMPTZ '2025-11-03 04:30:00Z' AS time"
        )
        shared_cluster.seal()
        open_connection = (
            shared_cluster.connect_writer
            if server == "gateway"
            else QueryClient(shared_cluster).connect_flight
        )
        with open_connection() as connection:
            execute(connection, "SET TimeZone = 'America/New_York'")
            days = execute(connection, f"SELECT time::DATE FROM {schema}.events")
            assert days == [(datetime.date(2025, 11, 2),)]
            sql = f"SELECT count(*) FROM {schema}.events WHERE time::DATE = '2025-11-02'"
            check_one_of(execute(connection, sql), [(1,)])
