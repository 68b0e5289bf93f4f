"""A recurring query that fails in DuckDB fails at every refresh."""

import time

import duckdb
import pytest

from harness.query import QueryClient, QueryError
from tests.regressions.outcome_support import (
    WrongOutcomeError,
)

SQL = """SELECT kind, sum({})::BIGINT AS total
FROM (SELECT time, kind, {} AS number FROM events)
WHERE time >= TIMESTAMP '2027-01-02 00:{:02}:00' GROUP BY 1 ORDER BY 1"""


@pytest.mark.parametrize(
    ("use", "number"),
    [
        ("CASE WHEN kind = 0 THEN number END", "text::INTEGER"),
        ("coalesce(kind, number)", "(kind * 1000)::TINYINT"),
        ("try(number + 1)", "text::INTEGER"),
    ],
)
def test_cast_below_an_unused_branch_fails_at_every_refresh(start_cluster, use, number):
    cluster = start_cluster("--query-arg=--reuse-min-rows=0")
    cluster.execute("""CREATE TABLE events AS SELECT TIMESTAMP '2027-01-01' + to_seconds(i) AS time,
        i % 2 AS kind, if(i % 2 = 0, '1', 'n/a') AS text FROM range(1000000) t(i)""")
    cluster.seal()
    with pytest.raises(duckdb.ConversionException):
        cluster.query(SQL.format(use, number, 0))
    for minute in range(16):
        try:
            actual = QueryClient(cluster).send(SQL.format(use, number, minute))
        except QueryError as error:
            assert "Conversion Error" in str(error)
        else:
            raise WrongOutcomeError(f"refresh {minute} returned {actual}")
        # The service analyses a recurring query in the background.
        time.sleep(0.25)
