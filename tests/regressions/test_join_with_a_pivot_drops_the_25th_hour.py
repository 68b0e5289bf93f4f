"""A date filter matches the last hour of a 25-hour day in a table that is joined to a PIVOT."""

import pytest

from tests.regressions.guard_support import execute
from tests.regressions.outcome_support import check_one_of, create_schema
from tests.regressions.planner_support import SERVERS, connect_server

QUERY = """WITH counts AS (PIVOT scans ON kind {values} USING count(*) GROUP BY depot),
    report AS (SELECT * FROM counts JOIN days USING (depot))
    SELECT {column} FROM report WHERE day = '2025-11-02'"""
COUNTS = "(PIVOT scans ON kind USING count(*) GROUP BY depot) counts"
# In each, the plan without the PIVOT can bind a name to another column.
OTHER_QUERIES = [
    f"SELECT a FROM (FROM {COUNTS} NATURAL JOIN days) WHERE day = '2025-11-02'",
    f"""SELECT a FROM (SELECT counts.*, time::DATE d FROM {COUNTS} JOIN scans USING (depot))
        WHERE d BETWEEN '2025-11-01' AND '2025-11-02'""",
    f"SELECT a FROM (FROM {COUNTS} JOIN scans USING (depot)) WHERE time::DATE = '2025-11-02'",
    f"SELECT a FROM (FROM {COUNTS} JOIN scans USING (depot)) WHERE date(time) IN ('2025-11-02')",
    f"SELECT a FROM (FROM {COUNTS} JOIN days USING (depot)) WHERE day = DATE '2025-11-03' - 1",
    """SELECT depot FROM (FROM (PIVOT (SELECT depot, kind AS day FROM scans) ON day USING count(*))
        JOIN days USING (depot)) WHERE day = '2025-11-02'""",
]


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
        pytest.param("", "a", id="created_column"),
        pytest.param("", "depot", id="control_group_column"),
        pytest.param("IN ('a')", "a", id="control_listed_values"),
    ],
)
def test_row_in_the_last_hour_matches(shared_cluster, schema, server, values, column):
    with connect_server(shared_cluster, server) as connection:
        execute(connection, f"USE {schema}")
        execute(connection, "SET TimeZone = 'America/New_York'")
        check_one_of(execute(connection, QUERY.format(values=values, column=column)), [(1,)])


@pytest.mark.parametrize("server", SERVERS)
@pytest.mark.parametrize("sql", OTHER_QUERIES, ids=range(len(OTHER_QUERIES)))
def test_other_join_matches_the_row(shared_cluster, schema, server, sql):
    with connect_server(shared_cluster, server) as connection:
        execute(connection, f"USE {schema}")
        execute(connection, "SET TimeZone = 'America/New_York'")
        check_one_of(execute(connection, sql), [(1,)])
