"""Outside UTC, a reader answers a query with a `date_trunc` filter and a NaN."""

import math

import pytest

from tests.regressions.planner_support import open_reader

CONDITIONS = [
    ("amount IS DISTINCT FROM ?", [math.nan]),
    ("amount <> 'NaN'::DOUBLE", None),
]


def count_rows(cluster, table_name, time_zone, condition, parameters):
    cluster.execute(
        f'CREATE TABLE "{table_name}" AS '
        "SELECT TIMESTAMPTZ '2026-06-10 12:00Z' AS time, 1.5::DOUBLE AS amount"
    )
    with open_reader(cluster, "reader", autoinstall_known_extensions=False) as query:
        query(f"SET TimeZone = '{time_zone}'")
        is_on_day = "date_trunc('day', time) = '2026-06-10'"
        sql = f'SELECT count(*) FROM "{table_name}" WHERE {is_on_day} AND {condition}'
        return query(sql, parameters)


@pytest.mark.parametrize(("condition", "parameters"), CONDITIONS)
def test_outside_utc(shared_cluster, table_name, condition, parameters):
    assert count_rows(shared_cluster, table_name, "Europe/Berlin", condition, parameters) == [(1,)]


@pytest.mark.parametrize(("condition", "parameters"), CONDITIONS)
def test_in_utc(shared_cluster, table_name, condition, parameters):
    assert count_rows(shared_cluster, table_name, "UTC", condition, parameters) == [(1,)]
