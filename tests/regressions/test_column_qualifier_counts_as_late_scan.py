"""An INSERT with RETURNING whose UNION ALL scans no table may qualify the target's columns."""

import pytest
from adbc_driver_manager import Error

from tests.regressions.guard_support import execute


@pytest.mark.parametrize(
    "suffix",
    [
        "RETURNING orders.id",
        "ON CONFLICT DO UPDATE SET note = orders.note || excluded.note RETURNING id",
    ],
    ids=["returning", "upsert"],
)
def test_qualified_column_is_accepted(cluster, suffix):
    cluster.execute("CREATE TABLE orders (id INTEGER PRIMARY KEY, note VARCHAR)")
    sql = f"INSERT INTO orders SELECT ?, ? UNION ALL SELECT ?, ? {suffix}"
    with cluster.connect_writer() as connection:
        assert sorted(execute(connection, sql, [1, "a", 2, "b"])) == [(1,), (2,)]


def test_scan_beside_a_qualifier_is_refused(cluster):
    cluster.execute(
        """CREATE SCHEMA orders; CREATE TABLE orders.orders (id INTEGER, note VARCHAR);
        CREATE VIEW orders.recent AS FROM orders.orders"""
    )
    with cluster.connect_writer() as connection:
        for source in ["orders.orders", "orders.recent", "query_table('orders.orders')"]:
            sql = f"""INSERT INTO orders.orders SELECT length([?]), 'a'
                UNION ALL FROM {source} RETURNING orders.id"""
            with pytest.raises(Error, match="can insert rows twice"):
                execute(connection, sql, [1])
