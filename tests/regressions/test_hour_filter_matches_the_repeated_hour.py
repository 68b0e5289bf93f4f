"""A filter on `date_trunc(part, column)` keeps the rows for which that expression is true."""

import datetime
import operator

import pyarrow as pa
import pytest
from pagelayer import Reader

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


@pytest.fixture
def reader(shared_cluster, schema):
    endpoints = shared_cluster.endpoints
    snapshot_id = shared_cluster.seal()
    with Reader(endpoints.mounts[0], endpoints.database, snapshot_id, {"threads": 2}) as reader:
        reader.execute(f"{SET_ZONE}; USE {schema}")
        # DuckDB cannot serialize a plan that scans it.
        reader.connection.register("arrow_row", pa.table({"id": [1]}))
        yield reader


def count_rows(reader, sql, parameters):
    """Returns the count of `sql`, and whether it ran with the expression rewriter."""
    sql = sql.replace("SELECT", "SELECT current_setting('disabled_optimizers'),", 1)
    [(setting, row_count)] = reader.execute(sql, parameters).fetchall()
    return row_count, "expression_rewriter" not in setting


@pytest.mark.parametrize(("day", "has_rewriter"), [(1, True), (2, False)])
@pytest.mark.parametrize(
    "sql",
    [
        "SELECT count(*) FILTER (date_trunc('hour', time) = {hour}) FROM scans",
        "SELECT count(CASE WHEN date_trunc('hour', nanoseconds) = {hour} THEN 1 END) FROM scans",
        "SELECT count(*) FILTER (date_trunc('hour', time) = ?) FROM scans",
        "SELECT count(*) FILTER (date_trunc('hour', time) = ? - INTERVAL 0 DAY) FROM scans",
        "SELECT count(*) FROM scans JOIN range(1) ON date_trunc('hour', time) = {hour}",
        "SELECT count(*) FILTER (date_trunc('hour', time) = {hour}) FROM scans, arrow_row",
        "SELECT count(*) FILTER (date_trunc('hour', time) = ?) FROM scans, arrow_row",
        """SELECT count(*) FROM scans, arrow_row
            WHERE date_trunc('hour', time) = make_timestamptz(2025, 11, {day}, 0, 0, 0)""",
    ],
)
def test_reader_disables_the_rewriter_only_near_a_change(reader, sql, day, has_rewriter):
    hour = datetime.datetime(2025, 11, day, 4, tzinfo=datetime.UTC)
    sql = sql.format(hour=f"'{hour}'", day=day)
    assert count_rows(reader, sql, [hour] if "?" in sql else None) == (4, has_rewriter)


@pytest.mark.parametrize(
    ("condition", "parameters"),
    [
        ("date_trunc('day', time) = date_trunc('day', nanoseconds)", None),
        ("date_trunc('day', time) = '2025-11-01 12:00:00' AND false", None),
        ("date_trunc('day', time) < 'infinity'", None),
        ("date_trunc('day', time) > ? AND 1 IN (SELECT unnest(?))", ["2025-06-01", [1, 2]]),
        ("date_trunc('day', time) > ? AND 1 IN (SELECT unnest(?))", [None, []]),
        ("time >= ? - INTERVAL 1 DAY", [datetime.datetime(2025, 11, 3, 6, tzinfo=datetime.UTC)]),
    ],
)
def test_reader_keeps_the_rewriter(reader, condition, parameters):
    sql = f"SELECT count(*) FROM scans WHERE {condition}"
    [(expected_count,)] = reader.connection.execute(sql, parameters).fetchall()
    assert count_rows(reader, sql, parameters) == (expected_count, True)


def test_reader_during_the_first_pass(reader):
    """The wrong range is empty beside another bound, and beyond the statistics of `recent`."""
    is_early = "time < '2025-11-02 05:40:00Z'"
    reader.execute(f"CREATE TEMP TABLE recent AS FROM scans WHERE {is_early}")
    sql = f"SELECT count(*) FROM {{}} WHERE date_trunc('hour', time) > {HOUR}"
    assert reader.execute(sql.format("recent")).fetchall() == [(3,)]
    assert reader.execute(f"{sql.format('scans')} AND {is_early}").fetchall() == [(3,)]


@pytest.mark.xfail(strict=True, raises=WrongOutcomeError, reason="no plan shows the range")
def test_computed_bound_beside_an_arrow_table(reader):
    condition = "date_trunc('hour', time) = make_timestamptz(2025, 11, 2, 0, 0, 0)"
    rows = reader.execute(f"SELECT {condition} AS is_hour FROM scans, arrow_row").fetchall()
    check_one_of(rows.count((True,)), 4)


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
