"""An untyped value between two `unnest` calls in a set operation has PostgreSQL's type."""

import pytest

from tests.regressions.postgres_support import check_rows


@pytest.mark.parametrize(
    "item", ["unnest(ARRAY[1, 2])", "(SELECT count(*) FROM unnest(ARRAY[1, 2]))"]
)
def test_parameter_is_text(connections, item):
    sql = f"SELECT {item}, $1, {item} UNION ALL SELECT id, name, 3 FROM orders"
    check_rows(connections, sql, ["label"])


def test_literal_is_a_number(connections):
    sql = """SELECT max(n) FROM (SELECT unnest(ARRAY[1]), '7' AS n, unnest(ARRAY[2]) AS last_item
        UNION ALL SELECT 1, 10, 2) AS branches"""
    check_rows(connections, sql)
