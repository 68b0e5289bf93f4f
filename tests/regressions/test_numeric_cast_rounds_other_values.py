"""On the PostgreSQL port, a query with a bare cast to numeric is exact, or is refused."""

import psycopg
import pytest

from tests.regressions.postgres_support import check_rows, open_connections

VIEW = """CREATE VIEW rounded AS SELECT id, CAST(rate AS DECIMAL(38, 2)) AS first,
    (rate * 3)::DECIMAL(9, 1) AS second FROM orders"""


@pytest.fixture(scope="module")
def connections():
    with open_connections(VIEW) as connections:
        yield connections


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT price FROM orders UNION ALL SELECT NULL::numeric",
        "SELECT CASE WHEN id = 1 THEN rate ELSE NULL::numeric END FROM orders",
        "SELECT count(*)::numeric FROM orders UNION ALL SELECT sum(price) FROM orders",
        "SELECT coalesce(quantity::numeric, 0.5) FROM orders",
        "SELECT coalesce(price::numeric, rate::numeric) FROM orders",
        "SELECT greatest(id::numeric, 1.5), least(price::numeric, weight::numeric) FROM orders",
        "SELECT coalesce(price::numeric, (weight / 7)::numeric) FROM orders",
        "SELECT ARRAY[id::numeric, rate] FROM orders",
        "SELECT id FROM orders WHERE id::numeric IN (SELECT 2.4) OR id::numeric = ANY(ARRAY[0.6])",
        "SELECT * FROM (VALUES (NULL::numeric), (0.25)) AS numbers",
        "SELECT quantity::numeric * quantity::numeric, price::numeric * quantity FROM orders",
        "SELECT coalesce(sum(price)::numeric, 0.000), sum(id::numeric) > 2.9 FROM orders",
        "SELECT id::numeric, first, second FROM rounded",
        "SELECT id::numeric, rate::DECIMAL(38, 1) FROM orders",
        "SELECT round(weight::numeric * weight::numeric, 2) FROM orders",
        "SELECT sum(weight::numeric * (1 - weight::numeric)) FROM orders",
        "SELECT weight::numeric * weight::numeric * weight::numeric FROM orders",
        "SELECT (weight / 7000)::numeric * (weight / 9000)::numeric FROM orders",
        "SELECT coalesce(sum(quantity)::numeric, 0.5) FROM orders WHERE id = 2",
        "SELECT sum(id::numeric) FROM orders UNION ALL SELECT rate FROM orders",
        "SELECT coalesce(sum(price::numeric), max(rate)) FROM orders WHERE id = 2",
        "SELECT CASE WHEN id = 1 THEN id::numeric * id::numeric ELSE rate END FROM orders",
    ],
)
def test_values_are_exact(connections, sql):
    check_rows(connections, sql)


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT lag(price, 1, rate::numeric) OVER (ORDER BY id) FROM orders",
    ],
)
def test_rounding_is_refused(connections, sql):
    with pytest.raises(psycopg.errors.NumericValueOutOfRange, match="would round"):
        connections[0].execute(sql)


def test_product_that_needs_more_digits_is_refused(connections):
    with pytest.raises(psycopg.DataError, match="needs more than 38 digits"):
        connections[0].execute("SELECT (weight / 7)::numeric * weight::numeric FROM orders")
