"""An untyped value between two `unnest` calls in a set operation has PostgreSQL's type."""

import psycopg
import pytest

from tests.regressions.postgres_support import check_rows, open_connections


@pytest.fixture(scope="module")
def connections():
    with open_connections() as connections:
        yield connections


@pytest.mark.xfail(
    strict=True,
    raises=psycopg.errors.IndeterminateDatatype,
    reason="each `unnest` counts as an expansion, so the parameter has no position",
)
@pytest.mark.parametrize(
    "item", ["unnest(ARRAY[1, 2])", "(SELECT count(*) FROM unnest(ARRAY[1, 2]))"]
)
def test_parameter_is_text(connections, item):
    sql = f"SELECT {item}, $1, {item} UNION ALL SELECT id, name, 3 FROM orders"
    check_rows(connections, sql, ["label"])


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="each `unnest` counts as an expansion, so the literal makes its column text",
)
def test_literal_is_a_number(connections):
    sql = """SELECT max(n) FROM (SELECT unnest(ARRAY[1]), '7' AS n, unnest(ARRAY[2]) AS last_item
        UNION ALL SELECT 1, 10, 2) AS branches"""
    check_rows(connections, sql)
