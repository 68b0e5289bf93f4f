"""A filter on a cast of a time with a zone matches the rows for which it is true."""

import contextlib
import functools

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
from tests.regressions.test_date_filter_drops_the_25th_hour import SET_ZONE

# The type and the value of a table's only row, and a condition that is true in New York.
CASES = [
    ("TIMESTAMPTZ_NS", "2025-06-02 01:30:00Z", "time::DATE = '2025-06-01'"),
    ("TIMESTAMPTZ_NS", "2025-06-02 01:30:00Z", "time::TIMESTAMP < '2025-06-01 22:00:00'"),
    ("TIMESTAMPTZ_NS", "2025-06-02 01:30:00Z", "time::DATETIME <= '2025-06-01 22:00:00'"),
    ("TIMESTAMPTZ", "2025-11-02 05:30:00Z", "time::TIMESTAMP_S >= '2025-11-02 01:00:00'"),
    ("TIMESTAMPTZ", "2025-11-02 05:30:00Z", "time::TIMESTAMP(3) = '2025-11-02 01:30:00'"),
    ("TIMESTAMPTZ", "2025-03-09 07:10:00Z", "time::TIMESTAMP_MS >= '2025-03-09 02:30:00'"),
]


def list_definitions(schema):
    return [
        f"CREATE TABLE {schema}.events_{index} AS SELECT '{value}'::{type_name} AS time"
        for index, (type_name, value, _) in enumerate(CASES)
    ]


def list_missed_conditions(query, schema, suffix=""):
    query(SET_ZONE)
    return [
        condition
        for index, (_, _, condition) in enumerate(CASES)
        if query(f"SELECT count(*) FROM {schema}.events_{index} WHERE {condition} {suffix}")
        != [(1,)]
    ]


@pytest.mark.parametrize("kind", SERVERS + READERS)
def test_filter_matches_the_row(shared_cluster, kind):
    with create_schema(shared_cluster) as schema, contextlib.ExitStack() as stack:
        shared_cluster.execute(*list_definitions(schema))
        shared_cluster.seal()
        if kind in READERS:
            query = stack.enter_context(open_reader(shared_cluster, kind))
        else:
            connection = stack.enter_context(connect_server(shared_cluster, kind))
            query = functools.partial(execute, connection)
        assert list_missed_conditions(query, schema) == []


def test_recurring_query_matches_the_row(start_cluster):
    cluster = start_cluster("--query-arg=--reuse-min-rows=0")
    cluster.execute(*list_definitions("main"))
    cluster.seal()
    with connect_server(cluster, "query_service") as connection:
        for limit in range(1, 4):
            query = functools.partial(execute, connection)
            assert list_missed_conditions(query, "main", f"LIMIT {limit}") == []


@pytest.mark.xfail(strict=True, raises=WrongOutcomeError, reason="no statement is checked there")
def test_stock_connection_matches_the_row(shared_cluster):
    with create_schema(shared_cluster) as schema:
        shared_cluster.execute(*list_definitions(schema))
        with open_reader(shared_cluster, "stock") as query:
            check_one_of(list_missed_conditions(query, schema), [])


def test_stock_connection_with_the_setting_matches_the_row(shared_cluster):
    with create_schema(shared_cluster) as schema:
        shared_cluster.execute(*list_definitions(schema))
        with open_reader(shared_cluster, "stock", disabled_optimizers=PUSHDOWN_OPTIMIZERS) as query:
            assert list_missed_conditions(query, schema) == []
