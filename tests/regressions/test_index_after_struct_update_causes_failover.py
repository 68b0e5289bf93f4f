"""An index that is created after an uncommitted STRUCT update does not end the term later."""

import pytest

from tests.regressions.availability_support import (
    CheckError,
    check_condition,
    create_arguments,
    create_gateway_client,
    list_log_lines,
)


@pytest.mark.xfail(
    strict=True, raises=CheckError, reason="the index holds the keys from before the update"
)
def test_session_survives_the_delete(start_cluster):
    cluster = start_cluster(*create_arguments())
    client = create_gateway_client(cluster)
    client.execute("CREATE TABLE orders (id INTEGER, address STRUCT(zone INTEGER))")
    client.execute("INSERT INTO orders VALUES (1, {zone: 1})")
    session_headers = client.open_session()
    # A refusal of any of these is correct.
    client.send_sql(
        "UPDATE orders SET address = {zone: 2}; CREATE INDEX i ON orders ((address.zone))"
    )
    client.send_sql("DELETE FROM orders WHERE id = 1")
    check_condition(
        client.is_session_alive(session_headers),
        list_log_lines(cluster, "gateway", "the term has ended"),
    )
