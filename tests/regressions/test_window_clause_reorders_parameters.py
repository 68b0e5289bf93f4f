"""The values of `?` markers bind in the order of the text, also beside a WINDOW clause."""

import pytest

from tests.regressions.guard_support import execute
from tests.regressions.planner_support import READERS, SERVERS, connect_server, open_reader

SQL = """SELECT sum(id) OVER w FROM {} WHERE id>=? AND '?' <> ?
    WINDOW w AS (ORDER BY id ROWS?PRECEDING) ORDER BY id LIMIT {}"""
RANGE = "range(6) AS days(id)"
PARAMETERS, EXPECTED_ROWS = [3, "0", 1], [(3,), (7,), (9,)]


@pytest.mark.parametrize("server", SERVERS)
def test_moving_sum(shared_cluster, server):
    with connect_server(shared_cluster, server) as connection:
        assert execute(connection, SQL.format(RANGE, 9), PARAMETERS) == EXPECTED_ROWS


@pytest.mark.parametrize("kind", READERS)
def test_moving_sum_in_a_reader(shared_cluster, kind):
    with open_reader(shared_cluster, kind) as query:
        assert query(SQL.format(RANGE, 9), PARAMETERS) == EXPECTED_ROWS


def test_write_and_recurring_query(start_cluster):
    cluster = start_cluster("--query-arg=--reuse-min-rows=0")
    cluster.execute(f"CREATE TABLE days AS FROM {RANGE}", "CREATE TABLE sums (total INTEGER)")
    with cluster.connect_writer() as connection:
        execute(connection, f"INSERT INTO sums {SQL.format('days', 9)}", PARAMETERS)
        assert execute(connection, "FROM sums ORDER BY 1") == EXPECTED_ROWS
    cluster.seal()
    with connect_server(cluster, "query_service") as connection:
        for limit in range(3, 7):
            sql = SQL.format("(SELECT id, count(*) FROM days GROUP BY id)", limit)
            assert execute(connection, sql, PARAMETERS) == EXPECTED_ROWS
