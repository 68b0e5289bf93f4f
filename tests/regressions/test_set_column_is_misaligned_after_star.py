"""An untyped value after a `*` in a set operation has the type that PostgreSQL gives it."""

import psycopg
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


def test_number_literal_between_stars_needs_a_cast(connections):
    sql = """SELECT max(n) FROM (SELECT *, id AS n, * FROM ids
        UNION ALL SELECT *, '10', * FROM ids) AS branches"""
    with pytest.raises(psycopg.errors.IndeterminateDatatype, match="between two"):
        connections[0].execute(sql)
    check_rows(connections, sql.replace("'10'", "'10'::integer"))
    check_rows(connections, sql.replace("'10'", "'ten'").replace("id AS", "id::text AS"))
    check_rows(connections, sql.replace("id AS", "'9' AS"))
