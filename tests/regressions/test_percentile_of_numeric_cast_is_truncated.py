"""On the PostgreSQL port, a percentile of a bare cast to numeric keeps its decimal places."""

import pytest

from tests.regressions.postgres_support import check_rows


@pytest.mark.parametrize(
    "order",
    [
        "id::numeric",
        "CAST(id AS numeric) DESC NULLS LAST",
        "(id::numeric + 1) * 3",
        "round(coalesce(rate::numeric, 0), 2)",
        "day - DATE '2026-01-01' + id::numeric::int",
    ],
)
def test_percentile_matches_postgres(connections, order):
    sql = f"SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY {order}) FROM orders"
    check_rows(connections, sql)


def test_functions_of_duckdb_interpolate(connections):
    sql = """SELECT median(id::numeric), mad(DISTINCT id::numeric),
        quantile_cont(id::numeric, [0.25, 0.5]), round(median(id::numeric)::numeric, 1),
        percentile_disc(1) WITHIN GROUP (ORDER BY (id + 9007199254740991)::numeric) FROM orders"""
    rows = connections[0].execute(sql).fetchall()
    assert rows == [(1.5, 0.5, [1.25, 1.5], 1.5, 9007199254740993)]
    sql = "SELECT epoch(median(id::numeric * to_hours(1))) FROM orders"
    assert connections[0].execute(sql).fetchall() == [(5400,)]


def test_percentile_of_a_subquery_matches_postgres(connections):
    sql = """SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY amount)
        FROM (SELECT id::numeric AS amount FROM orders) AS amounts"""
    check_rows(connections, sql)


@pytest.mark.parametrize("order", ["CASE WHEN id > 0 THEN id::numeric END", "floor(id::numeric)"])
def test_percentile_of_any_expression_matches_postgres(connections, order):
    sql = f"SELECT percentile_cont($1) WITHIN GROUP (ORDER BY {order} * $2) FROM orders"
    check_rows(connections, sql, [0.5, "3"])


def test_other_type_is_kept_under_a_short_name(connections):
    cursor = connections[0].execute("SELECT median(name), median(id::numeric) FROM orders")
    assert cursor.fetchall() == [("007", 1.5)]
    assert [column.name for column in cursor.description] == ["median", "numeric"]
