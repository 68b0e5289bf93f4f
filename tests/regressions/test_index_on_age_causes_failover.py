"""An index whose key calls `age` with one argument does not end the term at a DELETE."""

import pytest

from tests.regressions.availability_support import (
    CheckError,
    check_condition,
    create_arguments,
    create_gateway_client,
    list_log_lines,
)


@pytest.mark.xfail(
    strict=True, raises=CheckError, reason="the key cannot be computed at the commit"
)
def test_session_survives_the_delete(start_cluster):
    cluster = start_cluster(*create_arguments())
    client = create_gateway_client(cluster)
    client.execute("CREATE TABLE orders (id INTEGER, placed_at TIMESTAMP)")
    client.execute("INSERT INTO orders VALUES (1, '2020-01-01')")
    session_headers = client.open_session()
    # A refusal of any of these is correct.
    client.send_sql("CREATE INDEX by_age ON orders (epoch(age(placed_at)))")
    client.send_sql("DELETE FROM orders WHERE id = 1")
    check_condition(
        client.is_session_alive(session_headers),
        list_log_lines(cluster, "gateway", "the term has ended"),
    )
