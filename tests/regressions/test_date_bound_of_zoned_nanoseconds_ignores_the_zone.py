"""A DATE bound means midnight in the session's zone, also beside pandas' zoned nanoseconds."""

import datetime
import os

import duckdb
import pandas as pd
import pyarrow as pa
import pytest

from harness.query import QueryClient
from tests.regressions.availability_support import (
    create_arguments,
    create_gateway_client,
    import_database,
)
from tests.regressions.outcome_support import WrongOutcomeError, check_one_of, create_schema
from tests.regressions.planner_support import SERVERS, open_engine
from tests.regressions.python_package_support import create_writer

SET_ZONE = "SET TimeZone = 'America/New_York'"
# The only row is from 22:30 on June 10 in that zone. Each condition is true for it.
CONDITIONS = [
    ("time < DATE '2026-06-11'", None),
    ("time = TIMESTAMP '2026-06-10 22:30:00'", None),
    ("time IN (TIMESTAMP_S '2026-06-10 22:30:00', TIMESTAMP_MS '2026-01-01')", None),
    ("time BETWEEN day AND day + 1", None),
    ("time < ?", [datetime.date(2026, 6, 11)]),
    ("time = ?", [datetime.datetime(2026, 6, 10, 22, 30)]),
    ("[time] < [day + 1]", None),
    ("date_diff('day', time, DATE '2026-06-12') = 2", None),
    ("time::TIMESTAMP_S = '2026-06-10 22:30:00'", None),
    ("time::TIMESTAMP_MS < '2026-06-11'", None),
    ("time::TIMETZ::VARCHAR = '22:30:00-04'", None),
]
ZONED_CONDITIONS = [
    ("time < DATE '2026-06-11'::TIMESTAMPTZ", None),
    ("time < '2026-06-11'", None),
    ("time < ?", ["2026-06-11"]),
    ("time < ?", [datetime.datetime(2026, 6, 11, 4, tzinfo=datetime.UTC)]),
    ("time < ?::TIMESTAMPTZ", [datetime.date(2026, 6, 11)]),
    ("time::DATE = ?", [datetime.date(2026, 6, 10)]),
]
QUERY = "SELECT count(*) FROM {}.{} WHERE {}"
SUPERSET_CONDITION = "time < TO_TIMESTAMP('2026-06-11 00:00:00.000000', 'YYYY-MM-DD HH24:MI:SS.US')"
PIVOT_QUERY = """FROM (PIVOT (SELECT day FROM {}.ns WHERE time < DATE '2026-06-11') ON day
    USING count(*))"""


@pytest.fixture(scope="module")
def schema(shared_cluster):
    with create_schema(shared_cluster) as schema, create_writer(shared_cluster) as writer:
        writer.execute(f"CREATE TABLE {schema}.ns (time TIMESTAMPTZ_NS, day DATE)")
        for unit in ["ns", "us"]:
            times = pd.to_datetime(["2026-06-11 02:30:00Z"]).as_unit(unit)
            frame = pd.DataFrame({"time": times, "day": [datetime.date(2026, 6, 10)]})
            writer.ingest(f"{schema}.{unit}", frame, "create_append")
        shared_cluster.seal()
        yield schema


def list_missed_conditions(query, schema, unit, conditions):
    return [
        (condition, parameters)
        for condition, parameters in conditions
        if query(QUERY.format(schema, unit, condition), parameters) != [(1,)]
    ]


@pytest.mark.parametrize("unit", ["ns", "us"])
@pytest.mark.parametrize("server", SERVERS)
def test_server_applies_the_zone(shared_cluster, schema, server, unit):
    with open_engine(shared_cluster, server) as query:
        query(SET_ZONE)
        assert list_missed_conditions(query, schema, unit, CONDITIONS + ZONED_CONDITIONS) == []
        assert query(PIVOT_QUERY.format(schema)) == [(1,)]


@pytest.mark.parametrize("kind", ["reader", "shared_reader"])
def test_reader_refuses_the_cast(shared_cluster, schema, kind):
    with open_engine(shared_cluster, kind) as query:
        query(SET_ZONE)
        for condition, parameters in CONDITIONS:
            with pytest.raises(duckdb.InvalidInputException, match="to TIMESTAMPTZ first"):
                query(QUERY.format(schema, "ns", condition), parameters)
        assert list_missed_conditions(query, schema, "ns", ZONED_CONDITIONS) == []
        assert list_missed_conditions(query, schema, "us", CONDITIONS) == []
        query("SET TimeZone = 'UTC'")
        assert query(QUERY.format(schema, "ns", CONDITIONS[0][0])) == [(0,)]


def test_reader_refuses_a_statement_without_a_plan(shared_cluster, schema, tmp_path):
    os.mkfifo(pipe := tmp_path / "days.csv")
    condition = CONDITIONS[0][0]
    with open_engine(shared_cluster, "reader") as query:
        query(SET_ZONE)
        for sql in [
            PIVOT_QUERY.format(schema),
            f"PREPARE counted AS {QUERY.format(schema, 'ns', condition)}; EXECUTE counted",
            QUERY.format(schema, f"ns, read_csv('{pipe}')", condition),
        ]:
            with pytest.raises(duckdb.InvalidInputException, match="to TIMESTAMPTZ first"):
                query(sql)
        assert query(PIVOT_QUERY.format(schema).replace(".ns", ".us")) == [(1,)]
        with pytest.raises(duckdb.BinderException, match="missing"):
            query(f"SELECT time, missing FROM {schema}.ns")


@pytest.mark.parametrize("threshold", ["1KiB", "1GiB"])
def test_ingest_creates_nanoseconds_only_for_a_value_that_has_them(start_cluster, threshold):
    cluster = start_cluster(f"--gateway-arg=--staging-threshold={threshold}")
    zoned_type = pa.timestamp("ns", "UTC")
    whole, precise = (pa.array([None, *[1000] * 5000, last], zoned_type) for last in (2000, 2001))
    nested = pa.StructArray.from_arrays([whole], ["time"])
    rows = pa.table({"whole": whole, "precise": precise, "nested": nested})
    for mode in ["create", "replace"]:
        cluster.ingest("scans", rows.to_reader(max_chunksize=1000), mode)
        assert cluster.execute("SELECT column_type FROM (DESCRIBE scans)") == [
            ("TIMESTAMP WITH TIME ZONE",),
            ("TIMESTAMPTZ_NS",),
            ('STRUCT("time" TIMESTAMP WITH TIME ZONE)',),
        ]
        sql = "SELECT epoch_ns(max(whole)), epoch_ns(max(precise)), count(nested.time) FROM scans"
        assert cluster.execute(sql) == [(2000, 2001, 5001)]


@pytest.mark.xfail(strict=True, raises=WrongOutcomeError, reason="no statement is checked there")
def test_stock_connection(shared_cluster, schema):
    with open_engine(shared_cluster, "stock") as query:
        query(SET_ZONE)
        check_one_of(list_missed_conditions(query, schema, "ns", CONDITIONS), [])


@pytest.mark.parametrize("unit", ["ns", "us"])
def test_superset_filter(shared_cluster, schema, unit):
    with QueryClient(shared_cluster).connect_postgres() as connection:
        connection.execute(SET_ZONE)
        sql = QUERY.format(schema, unit, SUPERSET_CONDITION)
        assert connection.execute(sql).fetchall() == [(1,)]


def test_delete_keeps_the_day(shared_cluster, table_name):
    rows = shared_cluster.execute(
        "SET TimeZone = 'Europe/Berlin'",
        f"CREATE TABLE {table_name} AS SELECT '2026-06-11 01:00:00+02'::TIMESTAMPTZ_NS AS time",
        f"DELETE FROM {table_name} WHERE time < DATE '2026-06-11'",
        f"SELECT count(*) FROM {table_name}",
    )
    assert rows == [(1,)]


def test_local_times_are_stored_in_the_zone(shared_cluster, table_name):
    shared_cluster.execute(f"CREATE TABLE {table_name} (time TIMESTAMPTZ_NS)")
    with shared_cluster.connect_writer() as connection, connection.cursor() as cursor:
        cursor.execute("SET TimeZone = 'Europe/Berlin'")
        cursor.execute(f"INSERT INTO {table_name} VALUES (TIMESTAMP '2026-06-11 01:00:00')")
        rows = pa.table({"time": [datetime.datetime(2026, 6, 11, 1)]})
        cursor.adbc_ingest(table_name, rows, mode="append")
        cursor.execute(f"SELECT time::VARCHAR FROM {table_name}")
        assert cursor.fetchall() == [("2026-06-11 01:00:00+02",)] * 2


@pytest.mark.parametrize("zone", ["UTC", "America/Havana"])
def test_casts_equal_those_of_microseconds(shared_cluster, zone):
    """With NULLs, infinity, values out of range, and more values than a vector holds."""
    days = """SELECT CASE range % 5 WHEN 0 THEN NULL WHEN 1 THEN DATE 'infinity'
        ELSE DATE '2250-01-01' + range::INTEGER END AS day FROM range(9000)"""
    rows = shared_cluster.execute(
        f"SET TimeZone = '{zone}'",
        f"""SELECT count(TRY_CAST(day AS TIMESTAMPTZ_NS)) < count(day),
            list(TRY_CAST(day AS TIMESTAMPTZ_NS) ORDER BY day) IS NOT DISTINCT FROM expected,
            TRY_CAST(list(day ORDER BY day) AS TIMESTAMPTZ_NS[]) IS NOT DISTINCT FROM
                list(TRY_CAST(day::TIMESTAMPTZ AS TIMESTAMPTZ_NS) ORDER BY day)
            FROM ({days}),
                (SELECT list(TRY_CAST(day::TIMESTAMPTZ AS TIMESTAMPTZ_NS) ORDER BY day) AS expected
                FROM ({days})) GROUP BY expected""",
    )
    assert rows == [(True, True, True)]
    with pytest.raises(Exception, match="Conversion Error"):
        shared_cluster.execute("SELECT DATE '2300-01-01'::TIMESTAMPTZ_NS")


def test_index_cannot_use_the_cast(start_cluster):
    cluster = start_cluster(*create_arguments())
    create_index = "CREATE INDEX by_time ON scans (coalesce(time, TIMESTAMP '2000-01-01'))"
    sql = f"""CREATE TABLE scans AS SELECT NULL::TIMESTAMPTZ_NS AS time;
        {create_index}; CREATE INDEX plain ON scans (time)"""
    import_database(cluster, sql, "STORAGE_VERSION 'v2.0.0'")
    client = create_gateway_client(cluster)
    client.execute("INSERT INTO scans VALUES (NULL); DELETE FROM scans")
    assert client.execute("SELECT index_name FROM duckdb_indexes()").rows == [("plain",)]
    with pytest.raises(Exception, match="cannot compute it in a commit"):
        client.execute(create_index)
