"""The workarounds of DuckDB's planner faults also cover triggers, generated columns and enums."""

import pyarrow as pa
import pytest

from harness.query import QueryClient
from tests.regressions.outcome_support import check_one_of, create_schema

YEAR_FILTER = "extract(year FROM time) = 2020"


@pytest.fixture
def schema(shared_cluster):
    with create_schema(shared_cluster) as schema:
        shared_cluster.execute(
            f"""CREATE TABLE {schema}.events (time TIMESTAMP_NS, year AS (extract(year FROM time)));
            INSERT INTO {schema}.events SELECT DATE '2020-01-01' + range::INTEGER FROM range(500)"""
        )
        yield schema


def fire_trigger(cluster, schema, body, method):
    cluster.execute(
        f"CREATE TABLE {schema}.requests (id BIGINT)",
        f"CREATE TRIGGER refresh AFTER INSERT ON {schema}.requests FOR EACH STATEMENT {body}",
    )
    if method == "ingest":
        with cluster.connect_writer() as connection, connection.cursor() as cursor:
            cursor.adbc_ingest("requests", pa.table({"id": [1]}), "append", db_schema_name=schema)
    else:
        source = {"values": "VALUES (1)", "control": "SELECT 1"}[method]
        cluster.execute(f"INSERT INTO {schema}.requests {source}")


@pytest.mark.parametrize("method", ["ingest", "values", "control"])
def test_trigger_counts_the_rows_of_a_year(shared_cluster, schema, method):
    shared_cluster.execute(f"CREATE TABLE {schema}.totals (row_count BIGINT)")
    body = f"INSERT INTO {schema}.totals SELECT count(*) FROM {schema}.events WHERE {YEAR_FILTER}"
    fire_trigger(shared_cluster, schema, body, method)
    check_one_of(shared_cluster.execute(f"FROM {schema}.totals"), [(366,)])


@pytest.mark.parametrize("method", ["ingest", "values", "control"])
def test_trigger_stores_an_equal_interval(shared_cluster, schema, method):
    shared_cluster.execute(f"CREATE TABLE {schema}.terms AS SELECT INTERVAL '1 month' AS duration")
    fire_trigger(shared_cluster, schema, f"UPDATE {schema}.terms SET duration = '30 days'", method)
    rows = shared_cluster.execute(f"SELECT duration::VARCHAR FROM {schema}.terms")
    check_one_of(rows, [("30 days",)])


@pytest.mark.parametrize("condition", ["year = 2020", YEAR_FILTER], ids=["generated", "control"])
def test_filter_on_a_generated_year(shared_cluster, schema, condition):
    rows = shared_cluster.execute(f"SELECT count(*) FROM {schema}.events WHERE {condition}")
    check_one_of(rows, [(366,)])


@pytest.mark.parametrize("condition", [YEAR_FILTER, "year(time) = 2020"], ids=["enum", "control"])
def test_enum_has_the_rows_of_a_year(shared_cluster, schema, condition):
    query = f"SELECT time::VARCHAR FROM {schema}.events WHERE {condition}"
    shared_cluster.execute(f"CREATE TYPE {schema}.days AS ENUM ({query})")
    check_one_of(shared_cluster.execute(f"SELECT len(enum_range(NULL::{schema}.days))"), [(366,)])


def test_filter_on_a_generated_year_after_a_rename_and_on_a_service(start_cluster):
    cluster = start_cluster()
    rows = cluster.execute(
        "CREATE TABLE drafts (time TIMESTAMP_NS, year AS (date_part('year', time)))",
        "INSERT INTO drafts SELECT DATE '2020-01-01' + range::INTEGER FROM range(500)",
        "ALTER TABLE drafts RENAME TO events",
        "SELECT count(*) FROM events WHERE year = 2020",
    )
    cluster.seal()
    row_count = QueryClient(cluster).query_value("SELECT count(*) FROM events WHERE year = 2020")
    assert (rows, row_count) == ([(366,)], 366)
