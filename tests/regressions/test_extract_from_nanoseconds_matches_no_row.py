"""A filter on a part of a TIMESTAMP_NS column selects the rows that have this part."""

import datetime

import pytest
from adbc_driver_manager import Error

from harness.query import QueryClient
from tests.regressions.guard_support import execute
from tests.regressions.outcome_support import WrongOutcomeError, check_one_of, create_schema
from tests.regressions.planner_support import READERS, SERVERS, connect_server, open_reader

YEAR_FILTER = "events WHERE extract(year FROM time) = 2020"
FILTERS = [
    (YEAR_FILTER, None),
    ("events WHERE datepart('year', time) = 2020", None),
    ("events WHERE date_part(?, time) = ?", ["year", 2020]),
    ("events WHERE date_part('epoch', time) < 1609459200", None),
    ("years WHERE year = 2020", None),
    ("generated_years WHERE year = 2020", None),
    ("generated_years WHERE qualified_year = 2020", None),
    ("generated_years WHERE ? IS NULL AND qualified_year = 2020", [None]),
    ("events WHERE system.main.date_part('year', time) = 2020", None),
    ("events WHERE ? IS NULL AND system.date_part('year', time) = 2020", [None]),
]


@pytest.fixture
def schema(shared_cluster):
    with create_schema(shared_cluster) as schema:
        shared_cluster.execute(
            f"""CREATE TABLE {schema}.events AS SELECT CAST(
                DATE '2020-01-01' + range::INTEGER || ' 23:59:59.9999999' AS TIMESTAMP_NS) AS time
            FROM range(500)""",
            f"""CREATE VIEW {schema}.years AS
                SELECT extract(year FROM time) AS year FROM {schema}.events""",
            f"""CREATE TABLE {schema}.generated_years (time TIMESTAMP_NS,
                year AS (extract(year FROM time)),
                qualified_year AS (system.main.date_part('year', time)))""",
            f"INSERT INTO {schema}.generated_years FROM {schema}.events",
        )
        shared_cluster.seal()
        yield schema


@pytest.mark.parametrize("server", SERVERS)
def test_part_matches(shared_cluster, schema, server):
    with connect_server(shared_cluster, server) as connection:
        for source, parameters in FILTERS:
            sql = f"SELECT count(*) FROM {schema}.{source}"
            assert execute(connection, sql, parameters) == [(366,)], source
        sql = f"""SELECT extract(year FROM time), extract(year FROM max(time)),
            extract(year FROM TIMESTAMP '9999-01-01'), date_part(['day'], ?::DATE),
            extract(hour FROM INTERVAL 3 HOUR), count(*)
            FROM {schema}.events GROUP BY extract(year FROM time) ORDER BY 1 LIMIT 1"""
        rows = execute(connection, sql, [datetime.date(2020, 1, 2)])
        assert rows == [(2020, 2020, 9999, {"day": 2}, 3, 366)]
        sql = "FROM duckdb_functions() WHERE database_name = 'temp'"
        assert execute(connection, sql) == []


def test_writes_match(shared_cluster, schema):
    shared_cluster.execute(f"CREATE TABLE {schema}.copy AS FROM {schema}.{YEAR_FILTER}")
    assert shared_cluster.execute(f"SELECT count(*) FROM {schema}.copy") == [(366,)]
    with shared_cluster.connect_writer(autocommit=False) as connection:
        with pytest.raises(Error, match="expected failure"):
            execute(connection, f"SELECT error('expected failure') FROM {schema}.{YEAR_FILTER}")
        connection.rollback()
        execute(connection, f"DELETE FROM {schema}.{YEAR_FILTER}")
        connection.commit()
    assert shared_cluster.execute(f"SELECT count(*) FROM {schema}.events") == [(134,)]


@pytest.mark.parametrize("kind", READERS)
def test_reader_matches(shared_cluster, schema, kind):
    with open_reader(shared_cluster, kind) as query:
        for source, parameters in [*FILTERS, (f"{YEAR_FILTER} + ? * ?", [0, 1])]:
            assert query(f"SELECT count(*) FROM {schema}.{source}", parameters) == [(366,)], source
        assert query("FROM duckdb_functions() WHERE database_name = 'temp'") == []
        query("CREATE TEMP MACRO date_part(part, value) AS 7")
        sql = f"SELECT date_part(1, 2), system.main.date_part('era', time) FROM {schema}.events"
        assert query(sql)[0][0] == 7
        sql = f"SELECT count(*) FROM {schema}.events WHERE datepart('year', time) = 2020"
        assert query(sql) == [(366,)]


def test_part_matches_beside_a_macro_of_that_name(start_cluster):
    cluster = start_cluster()
    cluster.execute(
        """CREATE TABLE events AS SELECT CAST(DATE '2020-01-01' + range::INTEGER AS TIMESTAMP_NS)
            AS time FROM range(500)""",
        "CREATE MACRO datepart(part, value) AS 7",
    )
    cluster.seal()
    for server in SERVERS:
        with connect_server(cluster, server) as connection:
            sql = f"SELECT count(*), datepart(1, 2) FROM {YEAR_FILTER}"
            assert execute(connection, sql) == [(366, 7)]


def test_recurring_query_does_not_round_the_time(start_cluster):
    cluster = start_cluster("--query-arg=--reuse-min-rows=0")
    cluster.execute("CREATE TABLE events AS SELECT TIMESTAMP_NS '2020-12-31 23:59:59.9999999' time")
    cluster.seal()
    for limit in range(1, 5):
        sql = f"SELECT max(extract(year FROM time)) FROM events LIMIT {limit}"
        assert QueryClient(cluster).query_value(sql) == 2020


@pytest.mark.xfail(strict=True, raises=WrongOutcomeError, reason="no statement is checked there")
def test_stock_connection_is_right(shared_cluster, schema):
    sql = f"SELECT count(*) FROM {schema}.{YEAR_FILTER}"
    with open_reader(shared_cluster, "stock") as query:
        check_one_of(query(sql), [(366,)])


def test_stock_connection_with_the_setting_is_right(shared_cluster, schema):
    optimizers = "filter_pushdown,statistics_propagation"
    with open_reader(shared_cluster, "stock", disabled_optimizers=optimizers) as query:
        for source, parameters in FILTERS:
            assert query(f"SELECT count(*) FROM {schema}.{source}", parameters) == [(366,)], source
