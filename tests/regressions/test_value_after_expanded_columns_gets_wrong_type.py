"""A value after `COLUMNS` or `unnest` in a set operation has the type of its own column."""

import pytest

from tests.regressions.postgres_support import open_connections


@pytest.fixture(scope="module")
def connection():
    with open_connections() as connections:
        yield connections[0]


@pytest.mark.parametrize(
    ("select_list", "parameters"),
    [
        ("max(COLUMNS('^(id|quantity)$')), '007'", []),
        ("max(COLUMNS('^(id|quantity)$')), $1", ["007"]),
        ("unnest({'id': max(id), 'quantity': max(quantity)}), $1", ["007"]),
    ],
)
def test_text_keeps_its_leading_zeros(connection, select_list, parameters):
    sql = f"""SELECT id, quantity, name FROM orders WHERE false
        UNION ALL SELECT {select_list} FROM orders"""
    assert connection.execute(sql, parameters).fetchall() == [(2, 9000000000, "007")]
