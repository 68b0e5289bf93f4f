"""A date that depends on a constant column and on a variable column is not a constant bound."""

import pytest

from tests.regressions.outcome_support import WrongOutcomeError, check_one_of, create_schema
from tests.regressions.planner_support import SERVERS, open_engine

ORDERS = """(SELECT depot_id, time::DATE AS day, 'web' AS channel FROM {0}.orders
    UNION ALL SELECT depot_id, time::DATE, 'store' FROM {0}.orders)"""
DUE_DAY = "CASE WHEN channel = 'web' THEN day + 2 ELSE day END"
QUERIES = {
    "view": "SELECT count(*) FROM {0}.due_orders, {0}.depots WHERE depot_id = id",
    "join": f"SELECT count(*) FROM {ORDERS}, {{0}}.depots WHERE {DUE_DAY} = opening_day",
    "arithmetic": f"SELECT count(*) FROM {ORDERS}, {{0}}.depots WHERE {DUE_DAY} + 1 = opening_day",
    "coalesce": """SELECT count(*) FROM {0}.depots,
        (SELECT time::DATE AS day, NULL::DATE AS closed_day FROM {0}.orders)
        WHERE coalesce(closed_day, day) = opening_day""",
}
# Each becomes November 2, which has 25 hours in New York.
LONG_DAY_BOUNDS = [
    "CASE WHEN channel = 'web' THEN DATE '2025-11-02' ELSE day END",
    "CASE WHEN channel = 'store' THEN day ELSE DATE '2025-11-01' END + 1",
    "coalesce(closed_day, DATE '2025-11-02', day)",
    "coalesce(CASE WHEN channel = 'store' THEN day END, DATE '2025-11-02')",
]


@pytest.fixture(scope="module")
def schema(shared_cluster):
    with create_schema(shared_cluster) as schema:
        shared_cluster.execute(
            f"""CREATE TABLE {schema}.orders AS SELECT range % 99 AS depot_id,
                TIMESTAMPTZ '2026-06-01' + to_minutes(range) AS time FROM range(5000)""",
            f"""CREATE TABLE {schema}.depots AS
                SELECT range AS id, DATE '2026-06-01' + range::INTEGER AS opening_day
                FROM range(99)""",
            f"""CREATE VIEW {schema}.due_orders AS
                FROM {ORDERS.format(schema)} WHERE {DUE_DAY} >= DATE '2026-06-02'""",
        )
        shared_cluster.seal()
        yield schema


def has_hash_join(cluster, server, zone, sql):
    with open_engine(cluster, server) as query:
        query(f"SET TimeZone = '{zone}'")
        return "HASH_JOIN" in query(f"EXPLAIN (FORMAT JSON) {sql}")[0][1]


@pytest.mark.parametrize("name", QUERIES)
@pytest.mark.parametrize("server", SERVERS)
def test_join_outside_utc(shared_cluster, schema, server, name):
    sql = QUERIES[name].format(schema)
    assert has_hash_join(shared_cluster, server, "America/New_York", sql)


@pytest.mark.parametrize("name", QUERIES)
@pytest.mark.parametrize("server", SERVERS)
def test_join_in_utc(shared_cluster, schema, server, name):
    assert has_hash_join(shared_cluster, server, "UTC", QUERIES[name].format(schema))


def test_constant_branch_keeps_the_25th_hour(shared_cluster, table_name):
    shared_cluster.execute(
        f"CREATE TABLE {table_name} AS SELECT TIMESTAMPTZ '2025-11-03 04:30:00Z' AS time"
    )
    days = f"SELECT time::DATE AS day, 'web' AS channel, NULL::DATE AS closed_day FROM {table_name}"
    for bound in LONG_DAY_BOUNDS:
        sql = f"SELECT count(*) FROM ({days}) WHERE day = {bound}"
        assert shared_cluster.execute("SET TimeZone = 'America/New_York'", sql) == [(1,)], bound


@pytest.mark.parametrize(
    "branch_count",
    [
        60,
        pytest.param(
            70,
            marks=pytest.mark.xfail(
                strict=True, raises=WrongOutcomeError, reason="the constants count as unknown"
            ),
        ),
    ],
)
def test_view_of_a_union_with_a_date_constant(shared_cluster, schema, branch_count):
    branches = " UNION ALL ".join(
        f"""SELECT depot_id, time::DATE AS day, {index} AS label, DATE '2026-06-03' AS last_day
            FROM {schema}.orders"""
        for index in range(branch_count)
    )
    view = f"{schema}.union_{branch_count}"
    shared_cluster.execute(f"CREATE VIEW {view} AS FROM ({branches}) WHERE day <= last_day")
    sql = f"SELECT count(*) FROM {view}, {schema}.depots WHERE depot_id = id"
    check_one_of(has_hash_join(shared_cluster, "gateway", "America/New_York", sql), True)
