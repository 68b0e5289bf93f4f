"""An untyped value after a `*` in a set operation has the type that PostgreSQL gives it."""

import pytest

from tests.regressions.postgres_support import check_rows, open_connections


@pytest.fixture(scope="module")
def connections():
    with open_connections("CREATE VIEW ids AS SELECT id FROM orders") as connections:
        yield connections


def test_parameters_label_both_branches(connections):
    sql = "SELECT *, $1 FROM ids UNION ALL SELECT id, $2 FROM orders"
    check_rows(connections, sql, ["actual", "forecast"])


def test_stars_of_different_widths_keep_numbers(connections):
    sql = """SELECT max(n) FROM (SELECT *, $1 AS n, 5 FROM ids
        UNION ALL SELECT *, $2 FROM (SELECT id, 9 AS n FROM ids) AS pairs) AS branches"""
    check_rows(connections, sql, ["10", "7"])


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="a literal between two expansions has no position, and makes its column text",
)
def test_literal_between_stars_is_a_number(connections):
    sql = """SELECT max(n) FROM (SELECT *, id AS n, * FROM ids
        UNION ALL SELECT *, '10', * FROM ids) AS branches"""
    check_rows(connections, sql)
