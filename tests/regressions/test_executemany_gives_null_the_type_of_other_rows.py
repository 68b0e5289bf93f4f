"""`executemany` binds each row's parameters with that row's own types, as DuckDB does."""

from decimal import Decimal

import pytest

from tests.clients.support import connect

RATE = Decimal("0.123456789012345678")
LONG_INTEGER = 2**53 + 1


@pytest.mark.parametrize("is_batched", [True, False])
def test_null_parameter_keeps_the_stored_value(shared_cluster, table_name, is_batched):
    with connect(shared_cluster) as connection:
        connection.execute(
            f"CREATE TABLE {table_name} AS SELECT range AS id, {RATE}::DECIMAL(38, 18) AS rate, "
            f"{LONG_INTEGER} AS total FROM range(4)"
        )
        sql = (
            f"UPDATE {table_name} SET rate = coalesce(?, rate), total = coalesce(?, total) "
            "WHERE id = ?"
        )
        rows = [(0.5, 1.0, 0), *((None, None, row_id) for row_id in [1, 2, 3])]
        if is_batched:
            connection.executemany(sql, rows)
        else:
            for row in rows:
                connection.execute(sql, row)
        stored = connection.execute(f"SELECT rate, total FROM {table_name} ORDER BY id").fetchall()
    assert stored == [(Decimal("0.5"), 1), *[(RATE, LONG_INTEGER)] * 3]
