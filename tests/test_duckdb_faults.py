"""Servers and readers avoid DuckDB's faults in `row_number()`, `strptime` and interval arithmetic.

Each query repeats with another text, so that a query service also tries to generate SQL for it.
"""

import contextlib
import datetime

import pytest
from adbc_driver_manager import Error as FlightError
from pagelayer import Reader

from harness.query import QueryClient
from tests.conftest import create_cluster_factory

SCHEMA = [
    """CREATE TABLE carriers AS FROM (VALUES (501, 70, 1, 7), (502, 90, 1, 8),
        (503, 80, 1, 9), (502, 0, 0, 0)) AS carriers (carrier_id, score, tier, fee)""",
    """CREATE TABLE shipments AS SELECT range AS id, (501 + range % 3)::INTEGER AS carrier_id,
        TIMESTAMPTZ '2026-02-20 12:00:00Z' + to_days(range::INTEGER) AS sent_at FROM range(60)""",
    """CREATE TABLE periods AS SELECT TIMESTAMPTZ '2026-03-01 00:00:00Z' AS start,
        INTERVAL '1 month -1 second' AS length""",
    "CREATE VIEW period_ends AS SELECT start + length AS last FROM periods",
    """CREATE TABLE raw_scans AS FROM (VALUES (1, '04.01.2027 08:00 +0900'),
        (2, '04.01.2027 10:00'), (3, '04.07.2027 10:00 +0000'), (4, NULL))
        AS raw_scans (id, text)""",
]
LATEST = "QUALIFY row_number() OVER (PARTITION BY c.carrier_id ORDER BY sent_at DESC) = 1"
MARCH = "TIMESTAMPTZ '2026-03-01 00:00:00Z'"
MARCH_END = "2026-03-31 23:59:59+00"
FORMATS = "['%d.%m.%Y %H:%M %z', '%d.%m.%Y %H:%M']"


@pytest.fixture(scope="module")
def fault_cluster():
    with create_cluster_factory() as start:
        cluster = start("--query-arg=--reuse-min-rows=0")
        cluster.execute(*SCHEMA)
        cluster.seal()
        yield cluster


@pytest.fixture(params=["gateway", "query_service", "reader"])
def query(fault_cluster, request):
    with contextlib.ExitStack() as stack:
        endpoints = fault_cluster.endpoints
        if request.param == "reader":
            reader = Reader(endpoints.mounts[0], endpoints.database, config={"threads": 2})
            cursor = stack.enter_context(reader)
        elif request.param == "gateway":
            cursor = stack.enter_context(
                stack.enter_context(fault_cluster.connect_writer()).cursor()
            )
        else:
            connection = stack.enter_context(QueryClient(fault_cluster).connect_flight())
            cursor = stack.enter_context(connection.cursor())

        def run(sql, parameters=None):
            return (cursor.execute(sql, parameters) or cursor).fetchall()

        run("SET TimeZone = 'UTC'")
        yield run


def check_rows(query, sql, expected, parameters=None):
    for limit in range(100, 104):
        assert query(f"{sql} LIMIT {limit}", parameters) == expected


@pytest.mark.parametrize(
    ("source", "expected"),
    [
        (
            """SELECT carrier_id, rank() OVER (ORDER BY score DESC) AS value
            FROM carriers WHERE tier = 1""",
            [3, 1, 2],
        ),
        ("SELECT fee AS value, score, carrier_id FROM carriers WHERE tier = 1", [7, 8, 9]),
    ],
)
def test_latest_row_keeps_the_columns_of_a_join(query, source, expected):
    joins = [
        f"SELECT id, value FROM shipments JOIN ({source}) AS c USING (carrier_id)",
        f"""WITH c AS (SELECT id, value, sent_at, s.carrier_id FROM shipments s, ({source}) d
            WHERE s.carrier_id = d.carrier_id) SELECT id, value FROM c""",
    ]
    for join in joins:
        check_rows(
            query, f"{join} {LATEST} ORDER BY id", list(zip([57, 58, 59], expected, strict=True))
        )
    assert "top_n" not in query("SELECT current_setting('disabled_optimizers')")[0][0]


@pytest.mark.parametrize(
    "sql",
    [
        f"SELECT ({MARCH} + INTERVAL '1 month -1 second')::TEXT",
        f"SELECT (INTERVAL '1 month -1 second' + {MARCH})::TEXT",
        f"SELECT ({MARCH} - INTERVAL '-1 month 1 second')::TEXT",
        f"SELECT ({MARCH} + '1 month -1 second')::TEXT",
        f"SELECT ({MARCH} + INTERVAL '1 month -1 second' + INTERVAL 0 HOUR)::TEXT",
        f"SELECT date_trunc('second', {MARCH} + INTERVAL '1 month -1 second')::TEXT",
        f"""SELECT max(time)::TEXT FROM generate_series({MARCH} + INTERVAL '1 month -1 second',
            {MARCH}, INTERVAL '-1 day') AS times(time)""",
        "SELECT (start + (INTERVAL 1 MONTH - INTERVAL 1 SECOND))::TEXT FROM periods",
        "SELECT (start + (to_months(1) + to_seconds(-1)))::TEXT FROM periods",
        "SELECT (max(start) + max(length))::TEXT FROM periods HAVING count(*) + count(*) - 1 = 1",
        "SELECT date_add(start, length)::TEXT FROM periods",
        "SELECT last::TEXT FROM period_ends",
    ],
)
def test_interval_adds_its_months_first(query, sql):
    check_rows(query, sql, [(MARCH_END,)])


def test_interval_in_a_filter_and_in_a_parameter(query):
    sql = f"SELECT count(*) FROM shipments WHERE sent_at BETWEEN {MARCH} AND {MARCH} + "
    check_rows(query, f"{sql} INTERVAL '1 month -1 second'", [(31,)])
    check_rows(query, f"{sql} ?::INTERVAL", [(30,)], ["30 days"])
    check_rows(query, f"{sql} ?::INTERVAL", [(31,)], ["1 month -1 second"])
    query("SET TimeZone = 'America/Chicago'")
    sql = "SELECT (TIMESTAMPTZ '2026-03-09 03:00:00' - ?)::TEXT"
    check_rows(query, sql, [("2026-03-08 01:00:00-06",)], [datetime.timedelta(days=1, hours=1)])


def test_interval_leaves_other_arithmetic_unchanged(query):
    sql = """SELECT typeof(1::TINYINT + 1), -1.5 + 2, (DATE '2026-01-31' + 1)::TEXT,
        (start - start)::TEXT, list_transform([1], lambda x: x - 1),
        (start + length)::TEXT FROM periods"""
    assert query(sql) == [("TINYINT", 0.5, "2026-02-01", "00:00:00", [0], MARCH_END)]
    with pytest.raises(Exception, match="add its months, days and time separately"):
        query(f"SELECT start + length, {' + '.join(['year(start)'] * 20)} FROM periods")
    with pytest.raises(Exception, match="add its months, days and time separately"):
        query("SELECT start::TIMESTAMPTZ_NS + length FROM periods")


@pytest.mark.parametrize("zone", ["UTC", "Australia/Sydney", "Europe/Paris"])
@pytest.mark.parametrize("function", ["strptime", "try_strptime"])
def test_each_format_has_its_own_offset(query, zone, function):
    query(f"SET TimeZone = '{zone}'")
    times = ["2027-01-03 23:00:00Z", "2027-01-04 10:00:00", "2027-07-04 10:00:00Z"]
    expected = [query(f"SELECT epoch(TIMESTAMPTZ '{time}')")[0] for time in times] + [(None,)]
    sql = f"SELECT max(epoch({function}(text, {FORMATS}))) FROM raw_scans GROUP BY id ORDER BY id"
    check_rows(query, sql, expected)
    sql = (
        f"SELECT {function}('x' || text, {FORMATS}), strptime('2027', '%Y') FROM raw_scans LIMIT 1"
    )
    if function == "strptime":
        with pytest.raises(Exception, match="Could not parse"):
            query(sql)
    else:
        assert query(sql) == [(None, datetime.datetime(2027, 1, 1))]


def test_gateway_stores_the_right_times(fault_cluster):
    rows = fault_cluster.execute(
        "CREATE TEMP TABLE times (id INTEGER, time TIMESTAMPTZ)",
        f"INSERT INTO times VALUES (0, {MARCH} + INTERVAL '1 month -1 second')",
        f"INSERT INTO times SELECT id, strptime(text, {FORMATS}) FROM raw_scans WHERE id < 3",
        "CREATE TEMP TABLE terms AS SELECT start, length AS term FROM periods",
        "UPDATE terms SET start = start + term",
        "SELECT time::TEXT FROM times UNION ALL SELECT start::TEXT FROM terms",
    )
    assert rows == [
        (MARCH_END,),
        ("2027-01-03 23:00:00+00",),
        ("2027-01-04 10:00:00+00",),
        (MARCH_END,),
    ]


@pytest.mark.xfail(strict=True, raises=FlightError, reason="stored expressions bind the macro of +")
@pytest.mark.parametrize("item", ["CHECK (id + 1 > 0)", "n INT AS (id + 1)", "n INT DEFAULT 1 + 2"])
def test_mixed_interval_is_stored_beside_stored_arithmetic(shared_cluster, table_name, item):
    time = "TIMESTAMPTZ '2026-01-31 00:00:00+00'"
    shared_cluster.execute(
        f"CREATE TABLE {table_name} (id INT, time TIMESTAMPTZ, {item})",
        f"INSERT INTO {table_name} (id, time) SELECT 1, {time} + INTERVAL '1 day -1 hour'",
    )
    sql = f"SELECT time = {time} + INTERVAL 23 HOURS FROM {table_name}"
    assert shared_cluster.execute(sql) == [(True,)]
