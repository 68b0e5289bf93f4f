"""A large result that DuckDB returns does not fail with the error of a generated query."""

import psycopg

from harness.query import QueryClient
from tests.regressions.outcome_support import (
    check_one_of,
)

SQL = """SELECT id, taken_at, reading FROM numeric_readings
WHERE taken_at > now() - INTERVAL 100 DAY AND CAST(reading AS INTEGER) > 84"""


def test_cast_of_rows_that_a_join_excludes_does_not_fail(start_cluster):
    cluster = start_cluster("--query-arg=--engine-threads=2")
    cluster.execute(
        """CREATE TABLE readings AS
            SELECT i AS id, now()::TIMESTAMP - to_milliseconds(100 * (6000000 - i)) AS taken_at,
                if(i = 5900000, 2, i % 2 * 4) AS sensor_id,
                if(i = 5900000, 'open', (i % 100)::VARCHAR) AS reading
            FROM range(6000000) t(i)""",
        "CREATE TABLE sensors AS SELECT i AS id, i <> 2 AS is_numeric FROM range(5) t(i)",
        """CREATE VIEW numeric_readings AS SELECT readings.*
            FROM readings JOIN sensors ON sensors.id = sensor_id WHERE is_numeric""",
    )
    cluster.seal()
    with cluster.connect_reader() as reference:
        expected = len(reference.execute(SQL).fetchnumpy()["id"])
    with QueryClient(cluster).connect_postgres() as connection:
        for _ in range(5):
            try:
                actual = connection.execute(SQL).rowcount
            except psycopg.DataError as error:
                actual = error
            check_one_of(actual, expected)
