"""`executemany` binds each row's parameters with that row's own types, as DuckDB does."""

from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal

import pytest

from tests.clients.support import connect
from tests.regressions.python_package_support import wait_for_statement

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


def test_first_batch_of_a_transaction_waits_for_another_writer(cluster):
    """A request before it would take the snapshot, and the batch would then conflict."""
    rows = [("b", 0), (None, 1), ("c", 2), (None, 3)]
    with ThreadPoolExecutor() as pool, connect(cluster) as connection, connect(cluster) as other:
        other.execute("CREATE TABLE notes AS SELECT range AS id, '' AS note FROM range(4)")
        other.execute("BEGIN; UPDATE notes SET note = 'a'")
        connection.begin()
        batch = pool.submit(connection.executemany, "UPDATE notes SET note = ? WHERE id = ?", rows)
        wait_for_statement(cluster, "WHERE id =")
        other.commit()
        batch.result().commit()
    assert cluster.execute("SELECT note, id FROM notes ORDER BY id") == rows
