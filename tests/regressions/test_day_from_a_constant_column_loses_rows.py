"""A server keeps the rows of a day that a subquery supplies as a constant column."""

import functools
import itertools

import pytest

from tests.regressions.guard_support import execute
from tests.regressions.outcome_support import create_schema
from tests.regressions.planner_support import SERVERS, connect_server

SET_ZONE = "SET TimeZone = 'America/New_York'"
# By table name: the time of its only row, and the day of that time in New York.
TABLES = {
    "long_day": ("TIMESTAMPTZ '2025-11-03 04:30:00Z'", "DATE '2025-11-02'"),
    "long_day_ns": ("'2025-11-03 04:30:00Z'::TIMESTAMPTZ_NS", "DATE '2025-11-02'"),
    "nanoseconds": ("'2026-06-11 02:30:00Z'::TIMESTAMPTZ_NS", "DATE '2026-06-10'"),
}
DAYS = "SELECT time::DATE AS day, {day} AS report_day FROM {table}"
# Each has one row.
QUERIES = [
    f"WITH days AS ({DAYS}) FROM days WHERE day = report_day",
    f"WITH days AS ({DAYS}) FROM days WHERE day = {{day}}",
    f"FROM ({DAYS} GROUP BY ALL) WHERE day <= report_day",
    f"FROM (SELECT DISTINCT * FROM ({DAYS}) ORDER BY 1) WHERE report_day >= day",
    f"FROM ({DAYS}) AS days(report_day, day) WHERE day = report_day",
    f"FROM (SELECT time::DATE, {{day}} - 9 FROM {{table}} UNION ALL {DAYS}) t(a, b) WHERE a = b",
    f"FROM range(1), (VALUES (1, 2)), {{table}}, ({DAYS}) WHERE day = report_day",
    f"FROM range(1) JOIN ({DAYS}) ON day = report_day",
    f"FROM ({DAYS}) WHERE day = report_day AND EXISTS (FROM {{table}} WHERE time > day)",
    f"FROM (SELECT day = report_day AS is_match FROM ({DAYS})) WHERE is_match",
    "FROM {table}_days WHERE day = report_day",
    "FROM {table}_report({day})",
]


@pytest.fixture(scope="module")
def schema(shared_cluster):
    with create_schema(shared_cluster) as schema:
        for name, (time, day) in TABLES.items():
            table = f"{schema}.{name}"
            shared_cluster.execute(
                f"CREATE TABLE {table} AS SELECT {time} AS time",
                f"CREATE VIEW {table}_days AS {DAYS.format(day=day, table=table)}",
                f"""CREATE MACRO {table}_report(bound) AS TABLE
                    FROM ({DAYS.format(day="bound", table=table)}) WHERE day = report_day""",
            )
        shared_cluster.seal()
        yield schema


@pytest.mark.parametrize("name", TABLES)
@pytest.mark.parametrize("server", SERVERS)
def test_constant_column_as_the_bound(shared_cluster, schema, server, name):
    statements = [sql.format(day=TABLES[name][1], table=f"{schema}.{name}") for sql in QUERIES]
    with connect_server(shared_cluster, server) as connection:
        query = functools.partial(execute, connection)
        query(SET_ZONE)
        assert [sql for sql in statements if len(query(sql)) != 1] == []


def test_recurring_query(start_cluster):
    cluster = start_cluster("--query-arg=--reuse-min-rows=0")
    time, day = TABLES["long_day"]
    cluster.execute(f"CREATE TABLE scans AS SELECT {time} AS time")
    cluster.seal()
    with connect_server(cluster, "query_service") as connection:
        execute(connection, SET_ZONE)
        for template, limit in itertools.product(QUERIES[:-2], range(1, 4)):
            sql = f"SELECT count(*) FROM ({template.format(day=day, table='scans')}) LIMIT {limit}"
            assert execute(connection, sql) == [(1,)], sql


def test_created_table_has_the_row(shared_cluster, schema, table_name):
    sql = QUERIES[0].format(day=TABLES["long_day"][1], table=f"{schema}.long_day")
    statements = [f"CREATE TABLE {table_name} AS {sql}", f"SELECT count(*) FROM {table_name}"]
    assert shared_cluster.execute(SET_ZONE, *statements) == [(1,)]


def test_filter_on_another_day_is_optimized(shared_cluster, schema):
    sql = QUERIES[0].format(day=TABLES["nanoseconds"][1], table=f"{schema}.nanoseconds")
    [(_, plan)] = shared_cluster.execute(SET_ZONE, f"EXPLAIN (FORMAT JSON) {sql}")
    assert "\"(CAST(time AS DATE) = '2026-06-10'::DATE)\"" in plan
