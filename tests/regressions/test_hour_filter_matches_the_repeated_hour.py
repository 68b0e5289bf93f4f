"""A filter on `date_trunc(part, column)` keeps the rows for which that expression is true."""

import datetime
import operator

import pytest

from tests.regressions.outcome_support import WrongOutcomeError, check_one_of, create_schema
from tests.regressions.planner_support import SERVERS, open_engine

# A zone, a part, and a time at which the zone's clocks go back.
CHANGES = [
    ("America/New_York", "hour", "2025-11-02 06:00:00Z"),
    ("America/Havana", "day", "2025-11-02 05:00:00Z"),
    ("Australia/Lord_Howe", "hour", "2025-04-05 15:00:00Z"),
]
OFFSET_MINUTES = [-1500, -180, -120, -90, -60, 0, 60]
OPERATORS = {"=": operator.eq, "<": operator.lt, ">": operator.gt}
SET_ZONE = "SET TimeZone = 'America/New_York'"
HOUR = "'2025-11-02 00:00:00'"
# Each counts the rows of `HOUR`.
QUERIES = [
    f"SELECT count(*) FROM {{0}}.scans WHERE date_trunc('hour', time) = {HOUR}",
    f"SELECT count(*) FROM {{0}}.scans WHERE {HOUR} = system.main.datetrunc('h', time)",
    f"SELECT count(*) FROM {{0}}.scans WHERE date_trunc('hour', nanoseconds) = {HOUR}",
    f"SELECT count(*) FILTER (date_trunc('hour', time) = {HOUR}) AS total FROM {{0}}.scans",
    f"SELECT count(CASE date_trunc('hour', time) WHEN {HOUR} THEN 1 END) FROM {{0}}.scans",
    "SELECT count(*) FROM {0}.first_hour",
]


@pytest.fixture(scope="module")
def schema(shared_cluster):
    changes = ", ".join(f"(TIMESTAMPTZ '{time}')" for _, _, time in CHANGES)
    with create_schema(shared_cluster) as schema:
        shared_cluster.execute(
            f"""CREATE TABLE {schema}.scans AS
                SELECT DISTINCT change + to_minutes(range * 15) AS time,
                    time::TIMESTAMPTZ_NS AS nanoseconds
                FROM (VALUES {changes}) AS changes(change), range(-200, 200)""",
            f"""CREATE VIEW {schema}.first_hour AS
                FROM {schema}.scans WHERE date_trunc('hour', time) = {HOUR}""",
        )
        shared_cluster.seal()
        yield schema


@pytest.mark.parametrize(("zone", "part", "change"), CHANGES)
@pytest.mark.parametrize("kind", [*SERVERS, "reader"])
def test_filter_agrees_with_the_function(shared_cluster, schema, kind, zone, part, change):
    expression = f"date_trunc('{part}', time)"
    with open_engine(shared_cluster, kind) as query:
        query(f"SET TimeZone = '{zone}'")
        values = [value for (value,) in query(f"SELECT epoch({expression}) FROM {schema}.scans")]
        for minutes in OFFSET_MINUTES:
            bound = datetime.datetime.fromisoformat(change) + datetime.timedelta(minutes=minutes)
            for name, compare in OPERATORS.items():
                sql = f"SELECT count(*) FROM {schema}.scans WHERE {expression} {name} '{bound}'"
                expected_count = sum(compare(value, bound.timestamp()) for value in values)
                assert query(sql) == [(expected_count,)], sql


@pytest.mark.parametrize("kind", [*SERVERS, "reader", "shared_reader"])
def test_hour_before_the_repeated_hour(shared_cluster, schema, kind):
    with open_engine(shared_cluster, kind) as query:
        query(SET_ZONE)
        assert [sql for sql in QUERIES if query(sql.format(schema)) != [(4,)]] == []
        sql = QUERIES[0].format(schema).replace(HOUR, "?")
        assert query(sql, [datetime.datetime(2025, 11, 2, 4, tzinfo=datetime.UTC)]) == [(4,)]


@pytest.mark.parametrize("kind", [*SERVERS, "reader"])
def test_hour_of_another_day_stays_a_range(shared_cluster, schema, kind):
    sql = QUERIES[0].format(schema).replace("11-02", "11-01")
    with open_engine(shared_cluster, kind) as query:
        query(SET_ZONE)
        [(_, plan)] = query(f"EXPLAIN (ANALYZE, FORMAT JSON) {sql}")
        assert "2025-11-01 05:00:00+00" in plan


def test_recurring_query(start_cluster):
    cluster = start_cluster("--query-arg=--reuse-min-rows=0")
    cluster.execute(
        """CREATE TABLE scans AS
        SELECT TIMESTAMPTZ '2025-11-02 00:00:00Z' + to_minutes(range * 15) AS time FROM range(99)"""
    )
    cluster.seal()
    with open_engine(cluster, "query_service") as query:
        query(SET_ZONE)
        for limit in range(1, 5):
            assert query(f"{QUERIES[0].format('main')} LIMIT {limit}") == [(4,)]


def count_on_stock_connection(cluster, schema, **config):
    with open_engine(cluster, "stock", **config) as query:
        query(SET_ZONE)
        return query(QUERIES[0].format(schema))


@pytest.mark.xfail(strict=True, raises=WrongOutcomeError, reason="no statement is checked there")
def test_stock_connection(shared_cluster, schema):
    check_one_of(count_on_stock_connection(shared_cluster, schema), [(4,)])


def test_stock_connection_with_the_setting(shared_cluster, schema):
    config = {"disabled_optimizers": "expression_rewriter"}
    assert count_on_stock_connection(shared_cluster, schema, **config) == [(4,)]
