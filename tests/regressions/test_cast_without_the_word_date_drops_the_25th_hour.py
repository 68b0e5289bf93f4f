"""A date filter matches the last hour of a 25-hour day, however its cast is written."""

import pytest

from tests.regressions.guard_support import execute
from tests.regressions.outcome_support import check_one_of, create_schema
from tests.regressions.planner_support import SERVERS, connect_server, open_reader

SET_ZONE = "SET TimeZone = 'America/New_York'"
QUERIES = {
    "type_alias": "SELECT count(*) FROM scans WHERE time::workday = '2025-11-02'",
    "second_alias": "SELECT count(*) FROM scans WHERE CAST(time AS shift_day) = '2025-11-02'",
    "cast_to_type": "SELECT count(*) FROM scans WHERE cast_to_type(time, today()) = '2025-11-02'",
    "consumed_column": """SELECT count(*) FROM (
        FROM (PIVOT (SELECT 1 AS depot, DATE '2025-01-01' AS time) ON time USING count(*))
        JOIN scans USING (depot)) WHERE time::DATE = '2025-11-02'""",
}


@pytest.fixture(scope="module")
def schema(shared_cluster):
    with create_schema(shared_cluster) as schema:
        shared_cluster.execute(
            f"CREATE TYPE {schema}.workday AS DATE",
            f"CREATE TYPE {schema}.shift_day AS {schema}.workday",
            f"""CREATE TABLE {schema}.scans AS
                SELECT 1 AS depot, TIMESTAMPTZ '2025-11-03 04:30:00Z' AS time""",
        )
        shared_cluster.seal()
        yield schema


@pytest.mark.parametrize("name", QUERIES)
@pytest.mark.parametrize("server", SERVERS)
def test_server_matches_the_row(shared_cluster, schema, server, name):
    with connect_server(shared_cluster, server) as connection:
        execute(connection, f"USE {schema}")
        execute(connection, SET_ZONE)
        check_one_of(execute(connection, QUERIES[name]), [(1,)])


@pytest.mark.parametrize("name", QUERIES)
def test_reader_matches_the_row(shared_cluster, schema, name):
    with open_reader(shared_cluster, "reader") as query:
        assert query(f"USE {schema}; {SET_ZONE}; {QUERIES[name]}") == [(1,)]
