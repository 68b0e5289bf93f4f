"""The median of a timestamp works if its expression has a bare cast to `numeric`."""

import datetime

import psycopg
import pytest

from tests.regressions.postgres_support import open_connections


@pytest.mark.xfail(
    strict=True,
    raises=psycopg.errors.UndefinedFunction,
    reason="the port multiplies the timestamp by a DOUBLE",
)
def test_median_is_a_timestamp():
    sql = "SELECT median(day + id::numeric * to_hours(1)) FROM orders WHERE id = 1"
    with open_connections() as (connection, _):
        assert connection.execute(sql).fetchall() == [(datetime.datetime(2026, 1, 1, 1),)]
