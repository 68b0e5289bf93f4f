"""The PostgreSQL port answers a query with a cast to numeric exactly, where DuckDB would round."""

from decimal import Decimal

import psycopg
import pytest

from tests.regressions.postgres_support import check_rows


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT greatest(sum(id)::numeric, 0.01) FROM orders",
        "SELECT greatest(round(weight::numeric, 1), 0.01) FROM orders",
        "SELECT sum(id)::numeric FROM orders UNION ALL SELECT count(*)::numeric(10, 2) FROM orders",
        "SELECT least(sum(id)::numeric, 0.01), greatest(0.004, sum(price) * 0) FROM orders",
        "SELECT ARRAY[sum(id)::numeric, max(rate)] FROM orders",
        "SELECT id, coalesce(sum(price)::numeric, max(rate)) FROM orders GROUP BY id",
        """SELECT name, rate, id FROM orders UNION ALL
            SELECT 'Total', sum(price)::numeric, 3 FROM orders ORDER BY rate LIMIT 1""",
    ],
)
def test_exact_result_is_returned(connections, sql):
    check_rows(connections, sql)


def test_columns_are_those_of_the_description(connections):
    connection, sql = connections[0], "SELECT *, coalesce(total, $1) FROM totals"
    sql = f"WITH totals AS (SELECT sum(price) AS total FROM orders WHERE false) {sql}"
    cursors = [connection.execute(sql, [Decimal(text)]) for text in ["0.01", "0.004"]]
    names = [[column.name for column in cursor.description] for cursor in cursors]
    assert names[0] == [name.replace("4, 3", "3, 2") for name in names[1]]
    assert cursors[1].fetchall() == [(None, Decimal("0.004"))]


def test_value_that_needs_more_digits_is_refused(connections):
    with pytest.raises(psycopg.DataError):
        connections[0].execute(f"SELECT greatest({'9' * 38}::numeric, 0.01)")


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT max(total) FROM ({}) AS totals",
        "WITH totals AS ({}) SELECT id, total FROM totals WHERE total > 0",
        "SELECT id::text, total FROM ({}) AS totals UNION SELECT 'a', 0.5",
    ],
)
def test_inner_set_operation_is_answered(connections, sql):
    totals = """SELECT 7 AS id, sum(id)::numeric AS total FROM orders
        UNION ALL SELECT 8, max(rate) FROM orders"""
    check_rows(connections, sql.format(totals))


@pytest.mark.xfail(
    strict=True,
    raises=psycopg.errors.NumericValueOutOfRange,
    reason="the operands of ALL are not widened",
)
def test_quantified_comparison_is_answered(connections):
    sql = "SELECT id FROM orders WHERE rate < ALL (SELECT sum(id)::numeric FROM orders)"
    check_rows(connections, sql)
