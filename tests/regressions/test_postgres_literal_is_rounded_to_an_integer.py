"""On the PostgreSQL port, a quoted fraction keeps its value beside an integer expression."""

import pytest

from tests.regressions.postgres_support import check_rows, open_connections


@pytest.fixture(scope="module")
def connections():
    with open_connections() as connections:
        yield connections


@pytest.mark.parametrize(
    "condition",
    [
        "round(id) > '1.6'",
        "round(id) = '1.6'",
        "round(id) IN ('1.4', '2')",
        "round(id) = ANY('{1.4,2}')",
        "round(id) * '0.4' > 0.5",
        "'1.6' NOT BETWEEN round(id) AND round(5.0::float8)",
        "id > '1'",
    ],
)
def test_fraction_is_not_rounded(connections, condition):
    check_rows(connections, f"SELECT id FROM orders WHERE {condition}")


@pytest.mark.parametrize(
    "value",
    [
        "'abcd'::char",
        "CAST(name AS character)",
        "ARRAY[name]::char[]",
        "'abcd'::bpchar",
        "char 'abcd'",
        "'abcd'::character varying",
    ],
)
def test_char_has_one_character(connections, value):
    check_rows(connections, f"SELECT {value} FROM orders")


def test_fetch_zero_repeats_the_current_row(connections):
    for connection in connections:
        connection.execute("DECLARE ids CURSOR WITH HOLD FOR SELECT id FROM orders ORDER BY id")
    for count in ["0", "1", "0", "0", "1", "FORWARD 0", "ALL", "0"]:
        check_rows(connections, f"FETCH {count} FROM ids")
