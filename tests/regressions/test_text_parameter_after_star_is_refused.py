"""An undeclared parameter after a `*` in a set operation has the type of the other branches."""

import pytest

from tests.regressions.postgres_support import check_rows


@pytest.mark.parametrize(
    ("sql", "parameters"),
    [
        ("SELECT *, name FROM orders UNION ALL SELECT *, $1 FROM orders", ["forecast"]),
        ("SELECT *, id FROM orders UNION ALL SELECT *, $1 FROM orders", ["10"]),
        ("SELECT *, id, name, 1 FROM orders UNION SELECT *, $1, $2, 2 FROM orders", ["10", "07"]),
        (
            "SELECT $1, *, $2 FROM orders UNION SELECT day, *, price FROM orders",
            ["2026-1-1", "1.234"],
        ),
        ("SELECT *, id FROM orders UNION SELECT *, $1 FROM orders WHERE id * $2 > 2", ["10", "2"]),
        ("SELECT *, id FROM orders UNION SELECT *, '10' FROM orders", []),
        (
            "SELECT max(n) FROM (SELECT *, id AS n FROM orders UNION SELECT *, $1 FROM orders) a",
            ["10"],
        ),
    ],
)
def test_values_match_postgres(connections, sql, parameters):
    check_rows(connections, sql, parameters)
