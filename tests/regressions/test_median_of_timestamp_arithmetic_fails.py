"""The median of a timestamp works if its expression has a bare cast to `numeric`."""

import datetime

import pytest


@pytest.mark.parametrize(
    ("argument", "expected"),
    [
        ("day + id::numeric * to_hours(1)", datetime.datetime(2026, 1, 1, 1)),
        ("day + id::numeric * (interval '1 hour')", datetime.datetime(2026, 1, 1, 1)),
        ("day + id::numeric * to_hours(1) - day::timestamp", datetime.timedelta(hours=1)),
    ],
)
def test_median_keeps_its_type(connections, argument, expected):
    sql = f"SELECT median({argument}) FROM orders WHERE id = 1"
    assert connections[0].execute(sql).fetchall() == [(expected,)]
