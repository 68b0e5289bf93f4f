"""On a query service, a join with a table that has a large ENUM stays a hash join outside UTC."""

import pytest

from tests.regressions.guard_support import execute
from tests.regressions.outcome_support import check_outcome, create_schema
from tests.regressions.planner_support import connect_server

COLUMNS = ["day AS date", "day::DATE"]


@pytest.fixture(scope="module")
def schema(shared_cluster):
    with create_schema(shared_cluster) as schema:
        shared_cluster.execute(
            f"CREATE TYPE {schema}.sku AS ENUM (SELECT md5(range::VARCHAR) FROM range(200000))",
            f"""CREATE TABLE {schema}.orders AS SELECT range AS id, NULL::{schema}.sku AS sku,
                DATE '2025-06-01' AS day FROM range(1000)""",
            f"CREATE TABLE {schema}.payments AS SELECT range AS id FROM range(1000)",
            f"CREATE TABLE {schema}.unrelated (time TIMESTAMPTZ)",
        )
        shared_cluster.seal()
        yield schema


def check_has_optimizer(cluster, schema, time_zone, column):
    sql = f"""SELECT current_setting('enable_optimizer'), {column}, count(*)
        FROM {schema}.orders, {schema}.payments WHERE orders.id = payments.id GROUP BY ALL"""
    with connect_server(cluster, "query_service") as connection:
        execute(connection, f"SET TimeZone = '{time_zone}'")
        [(has_optimizer, *_)] = execute(connection, sql)
    check_outcome(has_optimizer, "the optimizer is disabled, so the join is a cross product")


@pytest.mark.parametrize("column", COLUMNS)
def test_query_without_a_zoned_column_is_optimized(shared_cluster, schema, column):
    check_has_optimizer(shared_cluster, schema, "Europe/Berlin", column)


@pytest.mark.parametrize(("time_zone", "column"), [("UTC", COLUMNS[0]), ("Europe/Berlin", "day")])
def test_query_without_the_trigger_is_optimized(shared_cluster, schema, time_zone, column):
    check_has_optimizer(shared_cluster, schema, time_zone, column)
