"""A filter on the date of a TIMESTAMPTZ matches the 25th hour of a day that is computed."""

import pytest

from tests.regressions.guard_support import execute
from tests.regressions.outcome_support import create_schema
from tests.regressions.test_date_filter_drops_the_25th_hour import SET_ZONE, list_definitions

SPLIT_BOUND = "split_part('export_2025-11-02', '_', 2)::DATE"


@pytest.mark.parametrize(
    ("source", "bound"),
    [
        ("events", SPLIT_BOUND),
        ("events, range(1)", "DATE '2025-11-02'"),
        ("events, range(1)", SPLIT_BOUND),
        ("events", "list_max([DATE '2025-11-02'])"),
        ("events", "list_transform([DATE '2025-11-01'], lambda day: day + 1)[1]"),
        ("events", "CASE WHEN false THEN time::DATE ELSE DATE '2025-11-02' END"),
    ],
)
def test_row_in_the_last_hour_matches_its_date(shared_cluster, source, bound):
    with create_schema(shared_cluster) as schema, shared_cluster.connect_writer() as connection:
        shared_cluster.execute(*list_definitions(schema))
        execute(connection, SET_ZONE)
        sql = f"SELECT count(*) FROM {schema}.{source} WHERE time::DATE = {bound}"
        assert execute(connection, sql) == [(1,)]


def test_statement_that_calls_a_sequence_matches_the_row(shared_cluster):
    with create_schema(shared_cluster) as schema, shared_cluster.connect_writer() as connection:
        shared_cluster.execute(*list_definitions(schema), f"CREATE SEQUENCE {schema}.ids")
        execute(connection, SET_ZONE)
        sql = f"SELECT nextval('{schema}.ids') FROM {schema}.events WHERE time::DATE = '2025-11-02'"
        assert execute(connection, sql) == [(1,)]
        execute(connection, f"CREATE TABLE {schema}.copy AS {sql}")
        assert execute(connection, f"FROM {schema}.copy") == [(2,)]


def test_each_row_of_parameters_matches(shared_cluster):
    with create_schema(shared_cluster) as schema, shared_cluster.connect_writer() as connection:
        shared_cluster.execute(*list_definitions(schema))
        execute(connection, SET_ZONE)
        with connection.cursor() as cursor:
            sql = f"DELETE FROM {schema}.events WHERE ? * ? = 1 AND time::DATE = ?"
            cursor.executemany(sql, [(1, 1, "2025-06-01"), (1, 1, "2025-11-02")])
        assert execute(connection, f"FROM {schema}.events") == []
