"""A date filter matches the last hour of a 25-hour day in a table that is joined to a PIVOT."""

import pytest

from tests.regressions.guard_support import execute
from tests.regressions.outcome_support import WrongOutcomeError, check_one_of, create_schema
from tests.regressions.planner_support import SERVERS, connect_server

QUERY = """WITH counts AS (PIVOT scans ON kind {values} USING count(*) GROUP BY depot),
    report AS (SELECT * FROM counts JOIN days USING (depot))
    SELECT {column} FROM report WHERE day = '2025-11-02'"""
DROPS_THE_ROW = pytest.mark.xfail(
    strict=True, raises=WrongOutcomeError, reason="a NULL column hides the filtered column"
)


@pytest.fixture(scope="module")
def schema(shared_cluster):
    with create_schema(shared_cluster) as schema:
        shared_cluster.execute(
            f"""CREATE TABLE {schema}.scans AS
                SELECT 1 AS depot, 'a' AS kind, TIMESTAMPTZ '2025-11-03 04:30:00Z' AS time""",
            f"CREATE VIEW {schema}.days AS SELECT depot, time::DATE AS day FROM {schema}.scans",
        )
        shared_cluster.seal()
        yield schema


@pytest.mark.parametrize("server", SERVERS)
@pytest.mark.parametrize(
    ("values", "column"),
    [
        pytest.param("", "a", marks=DROPS_THE_ROW, id="created_column"),
        pytest.param("", "depot", id="control_group_column"),
        pytest.param("IN ('a')", "a", id="control_listed_values"),
    ],
)
def test_row_in_the_last_hour_matches(shared_cluster, schema, server, values, column):
    with connect_server(shared_cluster, server) as connection:
        execute(connection, f"USE {schema}")
        execute(connection, "SET TimeZone = 'America/New_York'")
        check_one_of(execute(connection, QUERY.format(values=values, column=column)), [(1,)])
