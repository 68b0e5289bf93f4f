"""A write to a parent table does not end the term after another table took its child's old name."""

import pytest

from tests.regressions.failover_support import send_without_failover

SETUP = """CREATE TABLE customers (id INTEGER PRIMARY KEY, note VARCHAR);
CREATE TABLE orders (customer_id INTEGER REFERENCES customers (id));
INSERT INTO customers VALUES (1, 'a'), (2, 'b')"""
DELETE = "DELETE FROM customers WHERE id = 1"


@pytest.mark.parametrize(
    "sql",
    [
        DELETE,
        "UPDATE customers SET id = 3 WHERE id = 1",
        "MERGE INTO customers USING (SELECT 1 AS id) USING (id) WHEN MATCHED THEN DELETE",
    ],
)
def test_session_survives_the_write(start_cluster, sql):
    statements = [
        "ALTER TABLE orders RENAME TO old_orders",
        "DROP TABLE old_orders",
        "CREATE TABLE orders (note TEXT)",
        "INSERT INTO customers VALUES (4, 'd')",
        "UPDATE customers SET note = 'c'",
        sql,
    ]
    *replies, refusal = send_without_failover(start_cluster, SETUP, statements)
    assert [reply.error for reply in replies] == [None] * 5
    assert "was renamed from orders" in refusal.error


def test_child_that_has_its_old_name_again_is_checked(start_cluster):
    statements = [
        "INSERT INTO orders VALUES (2)",
        "ALTER TABLE orders RENAME TO old_orders",
        "ALTER TABLE old_orders RENAME TO orders",
        "ALTER TABLE orders ADD COLUMN note VARCHAR",
        DELETE,
        "DELETE FROM customers",
    ]
    *replies, refusal = send_without_failover(start_cluster, SETUP, statements)
    assert [reply.error for reply in replies] == [None] * 5
    assert "Violates foreign key" in refusal.error
