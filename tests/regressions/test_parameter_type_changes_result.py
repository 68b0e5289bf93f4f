"""On the PostgreSQL port, a parameter has its context's type and all its digits, or is refused."""

from decimal import Decimal

import psycopg
import pytest

from tests.regressions.postgres_support import check_rows


@pytest.mark.parametrize(
    ("sql", "parameters"),
    [
        ("SELECT max(id) FROM (SELECT id FROM orders UNION ALL SELECT $1) AS ids", ["10"]),
        ("SELECT day FROM orders EXCEPT SELECT $1", ["2026-01-01 +00"]),
        ("SELECT price FROM orders INTERSECT SELECT $1", ["12.5"]),
        ("SELECT $1 AS price, $2 UNION SELECT price, name FROM orders", ["12.501", "07"]),
        ("(SELECT id FROM orders) UNION (SELECT ($1) AS id) ORDER BY 1 DESC LIMIT 1", ["10"]),
        ("SELECT $1 UNION ALL SELECT $2", ["007", "1.50"]),
        ("SELECT $1 UNION ALL SELECT NULL", ["007"]),
        ("SELECT $1, id + $2 FROM orders UNION ALL SELECT $3, $4", ["a", "1", "b", "10"]),
        (
            "WITH ids AS (SELECT id FROM orders UNION SELECT $1) SELECT max(id) * $2 FROM ids",
            ["10", "2"],
        ),
        (
            "SELECT id FROM orders a WHERE 2 = (SELECT max(x) - 8 FROM "
            "(SELECT a.id AS x UNION SELECT $1) AS b)",
            ["10"],
        ),
        (
            "WITH RECURSIVE r(n) AS (SELECT 1 UNION SELECT $1 FROM r) SELECT max(n) FROM r",
            ["10"],
        ),
        ("SELECT * FROM (VALUES (12.5), ($1)) AS numbers", ["12.501"]),
        ("SELECT max(id) FROM (SELECT id FROM orders UNION ALL SELECT '10') AS ids", []),
        ("SELECT day, 'a' FROM orders EXCEPT SELECT '2026-1-1', 'a'", []),
        ("SELECT * FROM (VALUES (12.5), ('12.501')) AS numbers", []),
        ("SELECT ARRAY[price, '12.501'], price = $$12.501$$ FROM orders", []),
        ("SELECT coalesce(max(price), $1) FROM orders WHERE false", [Decimal("0.004")]),
        ("SELECT coalesce(sum(price), $1) FROM orders WHERE false", [Decimal("0.0100")]),
        ("SELECT sum(price) < $1, sum(price) + $1 FROM orders", [Decimal("12.501")]),
        ("SELECT price * $1, $2 FROM orders WHERE name = $3", [Decimal("0.5"), None, "007"]),
        ("SELECT coalesce(sum(price), $1) FROM orders WHERE false", [Decimal("0.004")]),
        ("SELECT coalesce(sum(price), $1 * 2) FROM orders WHERE false", [Decimal("0.004")]),
        ("SELECT greatest(sum(price), $1) FROM orders", ["12.504"]),
        ("SELECT sum(price) FROM orders UNION SELECT $1", ["12.501"]),
    ],
)
def test_values_match_postgres(connections, sql, parameters):
    check_rows(connections, sql, parameters)


def test_label_keeps_its_meaning_in_duckdb(connections):
    sql = "SELECT day FROM orders WHERE id = 1 UNION ALL SELECT 'Total' ORDER BY 1"
    assert connections[0].execute(sql).fetchall() == [("2026-01-01",), ("Total",)]


def test_described_parameter_has_the_type_of_the_other_branch(connections):
    types = []
    for connection in connections:
        connection.pgconn.prepare(b"", b"SELECT id, day FROM orders UNION ALL SELECT $1, $2")
        description = connection.pgconn.describe_prepared(b"")
        types.append([description.param_type(index) for index in range(description.nparams)])
    assert types[0] == types[1] != []


def test_parameter_between_stars_is_refused(connections):
    sql = "SELECT *, id, * FROM orders UNION ALL SELECT *, $1, * FROM orders"
    with pytest.raises(psycopg.errors.IndeterminateDatatype):
        connections[0].execute(sql, ["10"])


@pytest.mark.parametrize(
    ("sql", "parameter"),
    [
        ("SELECT sum(price) = ANY($1) FROM orders", [Decimal("12.501")]),
        ("SELECT lag(price, 1, $1) OVER (ORDER BY id) FROM orders", Decimal("0.004")),
        ("SELECT lag(price, 1, $1) OVER (ORDER BY id) FROM orders", "0.004"),
    ],
)
def test_rounding_is_refused(connections, sql, parameter):
    with pytest.raises(psycopg.errors.NumericValueOutOfRange, match="would round"):
        connections[0].execute(sql, [parameter])
