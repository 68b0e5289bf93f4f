"""An undeclared parameter after a `*` in a set operation can share a column with text."""

import psycopg
import pytest

from tests.regressions.postgres_support import check_rows, open_connections


@pytest.mark.xfail(
    strict=True,
    raises=psycopg.errors.IndeterminateDatatype,
    reason="the port does not know the position of a parameter after a star",
)
def test_parameter_labels_a_branch():
    with open_connections() as connections:
        sql = "SELECT *, name FROM orders UNION ALL SELECT *, $1 FROM orders"
        check_rows(connections, sql, ["forecast"])
