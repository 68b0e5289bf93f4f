"""On the PostgreSQL port, a percentile of a bare cast to numeric keeps its decimal places."""

import pytest

from tests.regressions.postgres_support import open_connections


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="the cast has its operand's scale, and DuckDB interpolates in that type",
)
def test_median_lies_between_two_integers():
    sql = "SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY id::numeric) FROM orders"
    with open_connections() as connections:
        actual, expected = (connection.execute(sql).fetchall() for connection in connections)
    assert actual == expected == [(1.5,)]
