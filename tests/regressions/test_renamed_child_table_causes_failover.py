"""A DELETE from a parent table does not end the term after its child was renamed and dropped."""

import pytest

from tests.regressions.availability_support import (
    CheckError,
    check_condition,
    create_arguments,
    create_gateway_client,
    list_log_lines,
)


@pytest.mark.xfail(
    strict=True, raises=CheckError, reason="the parent's foreign key keeps the child's old name"
)
def test_session_survives_the_delete(start_cluster):
    cluster = start_cluster(*create_arguments())
    client = create_gateway_client(cluster)
    client.execute("CREATE TABLE customers (id INTEGER PRIMARY KEY)")
    client.execute("CREATE TABLE orders (customer_id INTEGER REFERENCES customers (id))")
    client.execute("INSERT INTO customers VALUES (1)")
    session_headers = client.open_session()
    # A refusal of any of these is correct.
    client.send_sql("ALTER TABLE orders RENAME TO old_orders")
    client.send_sql("DROP TABLE old_orders")
    client.send_sql("CREATE TABLE orders (note TEXT)")
    client.send_sql("DELETE FROM customers WHERE id = 1")
    check_condition(
        client.is_session_alive(session_headers),
        list_log_lines(cluster, "gateway", "the term has ended"),
    )
