"""A filter on the date of a TIMESTAMPTZ column matches all rows of a day with 25 hours."""

import datetime
import itertools
import os

import pyarrow as pa
import pytest

from tests.regressions.guard_support import execute
from tests.regressions.outcome_support import WrongOutcomeError, check_one_of, create_schema
from tests.regressions.planner_support import (
    PUSHDOWN_OPTIMIZERS,
    READERS,
    SERVERS,
    connect_server,
    open_reader,
)

DAY = datetime.date(2025, 11, 2)
SET_ZONE = "SET TimeZone = 'America/New_York'"
FILTERS = [
    ("events WHERE time::DATE = '2025-11-02'", None),
    ("events WHERE '2025-11-02' >= date(time)", None),
    ("events WHERE NOT time::DATE > '2025-11-02'", None),
    ("events WHERE time::DATE BETWEEN '2025-11-01' AND DATE '2025-11-03' - 1", None),
    ("events WHERE time::DATE <= DATE '2025-11-01' + INTERVAL 1 DAY", None),
    ("events WHERE time::DATE = ?", [DAY]),
    ("events WHERE $2 AND time::DATE IN ($1)", ["2025-11-02", True]),
    ("events WHERE TRY_CAST(time AS DATE) = '2025-11-02'", None),
    ("events WHERE $1::DATE IS NULL OR time::DATE = $1", [DAY]),
    ("days WHERE day = '2025-11-02'", None),
]


def list_definitions(schema):
    return [
        f"CREATE TABLE {schema}.events AS SELECT TIMESTAMPTZ '2025-11-03 04:30:00Z' AS time",
        f"CREATE VIEW {schema}.days AS SELECT time::DATE AS day FROM {schema}.events",
    ]


@pytest.fixture
def schema(shared_cluster):
    with create_schema(shared_cluster) as schema:
        shared_cluster.execute(*list_definitions(schema))
        shared_cluster.seal()
        yield schema


@pytest.mark.parametrize("server", SERVERS)
def test_row_in_the_last_hour_matches_its_date(shared_cluster, schema, server):
    with connect_server(shared_cluster, server) as connection:
        execute(connection, SET_ZONE)
        assert execute(connection, f"SELECT time::DATE FROM {schema}.events") == [(DAY,)]
        for source, parameters in FILTERS:
            sql = f"SELECT count(*) FROM {schema}.{source}"
            assert execute(connection, sql, parameters) == [(1,)], source


@pytest.mark.parametrize("server", SERVERS)
def test_only_a_long_day_scans_all_rows(shared_cluster, schema, server):
    shared_cluster.execute(f"INSERT INTO {schema}.events VALUES ('2025-01-01'), ('2026-01-01')")
    shared_cluster.seal()
    sql = f"""SELECT count(*), current_setting('enable_optimizer') FROM {schema}.events
        WHERE time::DATE BETWEEN '2025-11-02' AND {{}}"""
    with connect_server(shared_cluster, server) as connection:
        execute(connection, SET_ZONE)
        assert execute(connection, sql.format("'2025-11-02'")) == [(1, True)]
        assert execute(connection, sql.format("DATE '2025-11-02' + 1")) == [(1, True)]
        assert execute(connection, sql.format("?"), ["2025-11-03"]) == [(1, True)]
        for bound, is_hidden in [("'2025-11-02'", True), ("'2025-11-03'", False)]:
            plan = execute(connection, f"EXPLAIN (FORMAT JSON) {sql.format(bound)}")
            assert ("least(" in str(plan)) == is_hidden


@pytest.mark.parametrize("server", SERVERS)
def test_view_and_pivot_match_the_row(shared_cluster, schema, server):
    query = f"SELECT 'a' AS kind FROM {schema}.events WHERE time::DATE <= '{{}}'"
    shared_cluster.execute(f"CREATE VIEW {schema}.kinds AS {query.format(DAY)}")
    shared_cluster.seal()
    with connect_server(shared_cluster, server) as connection:
        execute(connection, SET_ZONE)
        assert execute(connection, f"FROM {schema}.kinds") == [("a",)]
        for day, is_optimized in [(DAY, False), ("2025-11-03", True)]:
            sql = f"""SELECT *, current_setting('enable_optimizer')
                FROM (PIVOT ({query.format(day)}) ON kind USING count(*))"""
            assert execute(connection, sql) == [(1, is_optimized)]


@pytest.mark.parametrize("server", SERVERS)
def test_row_matches_beside_a_null_text_parameter(shared_cluster, schema, server):
    sql = f"""SELECT count(*), current_setting('enable_optimizer') FROM {schema}.events
        WHERE ? IS NULL AND time::DATE = ?"""
    with connect_server(shared_cluster, server) as connection, connection.cursor() as cursor:
        cursor.execute(SET_ZONE)
        cursor.execute(
            sql, pa.record_batch([pa.array([None], pa.string()), pa.array([DAY])], ["0", "1"])
        )
        assert cursor.fetchall() == [(1, True)]


def test_row_matches_in_a_table_whose_plan_is_too_large(shared_cluster, schema):
    shared_cluster.execute(
        f"CREATE TYPE {schema}.label AS ENUM (SELECT md5(range::VARCHAR) FROM range(200000))",
        f"CREATE TABLE {schema}.labeled AS SELECT time, NULL::{schema}.label FROM {schema}.events",
    )
    shared_cluster.seal()
    sql = f"SELECT count(*), current_setting('enable_optimizer') FROM {schema}.labeled WHERE "
    with connect_server(shared_cluster, "query_service") as connection:
        execute(connection, SET_ZONE)
        assert execute(connection, f"{sql} time::DATE = '{DAY}'") == [(1, False)]
        assert execute(connection, f"{sql} time >= DATE '{DAY}'") == [(1, True)]


def test_recurring_query_matches_the_row(start_cluster):
    cluster = start_cluster("--query-arg=--reuse-min-rows=0")
    cluster.execute(*list_definitions("main"))
    cluster.seal()
    with connect_server(cluster, "query_service") as connection:
        execute(connection, SET_ZONE)
        for (source, parameters), limit in itertools.product(FILTERS, range(1, 4)):
            sql = f"SELECT count(*) FROM {source} LIMIT {limit}"
            assert execute(connection, sql, parameters) == [(1,)], sql


def test_delete_removes_the_row(shared_cluster, schema):
    with shared_cluster.connect_writer() as connection:
        execute(connection, SET_ZONE)
        execute(connection, f"DELETE FROM {schema}.events WHERE time::DATE <= ?", [DAY])
        assert execute(connection, f"FROM {schema}.events") == []


@pytest.mark.parametrize("kind", READERS)
def test_reader_matches_the_row(shared_cluster, schema, kind):
    setting_sql = "SELECT current_setting('disabled_optimizers')"
    with open_reader(shared_cluster, kind) as query:
        setting = query(f"{SET_ZONE}; {setting_sql}")
        for source, parameters in FILTERS:
            assert query(f"SELECT count(*) FROM {schema}.{source}", parameters) == [(1,)], source
        assert query(setting_sql) == setting
        sql = f"{setting_sql} FROM {schema}.events WHERE time::DATE <= ?"
        assert query(sql, ["2025-11-03"]) == setting


def test_reader_with_locked_configuration_matches_the_row(shared_cluster, schema):
    with open_reader(
        shared_cluster, "reader", lock_configuration=True, allowed_configs=["TimeZone"]
    ) as query:
        assert query(f"{SET_ZONE}; SELECT count(*) FROM {schema}.{FILTERS[0][0]}") == [(1,)]


def test_reader_reads_a_pipe_once(shared_cluster):
    read_descriptor, write_descriptor = os.pipe()
    os.write(write_descriptor, b"id\n1\n2\n")
    os.close(write_descriptor)
    with open(read_descriptor), open_reader(shared_cluster, "reader") as query:
        assert query(f"FROM read_csv('/dev/fd/{read_descriptor}')") == [(1,), (2,)]


@pytest.mark.xfail(strict=True, raises=WrongOutcomeError, reason="no statement is checked there")
def test_stock_connection_is_right(shared_cluster, schema):
    sql = f"{SET_ZONE}; SELECT count(*) FROM {schema}.{FILTERS[0][0]}"
    with open_reader(shared_cluster, "stock") as query:
        check_one_of(query(sql), [(1,)])


def test_stock_connection_with_the_setting_is_right(shared_cluster, schema):
    with open_reader(shared_cluster, "stock", disabled_optimizers=PUSHDOWN_OPTIMIZERS) as query:
        query(SET_ZONE)
        for source, parameters in FILTERS:
            assert query(f"SELECT count(*) FROM {schema}.{source}", parameters) == [(1,)], source
