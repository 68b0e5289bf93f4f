"""String literals that need no type leave a statement's limit of descriptions to its parameters."""

import pytest

from tests.regressions.postgres_support import check_rows

ITEMS = ", ".join(f"'{number}.50'" for number in range(300))
UNUSED_TABLES = ", ".join(f"c{number} AS (SELECT 1 UNION SELECT '2')" for number in range(150))


@pytest.mark.parametrize("array", [f"ARRAY[{ITEMS}]", f"ARRAY[NULL, {ITEMS}]::text[]"], ids=len)
def test_parameter_beside_a_text_array_gets_its_type(connections, array):
    sql = f"SELECT id, $1 FROM orders WHERE name = ANY({array}) OR id = 1"
    check_rows(connections, sql, ["0.50"])


def test_parameter_beside_unused_tables_gets_its_type(connections):
    check_rows(connections, f"WITH {UNUSED_TABLES} SELECT id, $1 FROM orders", ["0.50"])


def test_literals_of_a_used_table_keep_their_types(connections):
    branches = "".join(f" UNION SELECT '{number}'" for number in range(8, 14))
    sql = f"WITH {UNUSED_TABLES}, ids AS (SELECT id FROM orders{branches}) SELECT max(id) FROM ids"
    check_rows(connections, sql)
