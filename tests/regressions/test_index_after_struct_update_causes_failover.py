"""An index that is created after an uncommitted STRUCT update does not end the term later."""

from tests.regressions.failover_support import send_without_failover

SETUP = """CREATE TABLE orders (id INTEGER, address STRUCT(zone INTEGER));
INSERT INTO orders VALUES (1, {zone: 1}), (2, {zone: 1})"""
CREATE_INDEX = "CREATE INDEX by_zone ON orders ((address.zone))"


def test_session_survives_the_delete(start_cluster):
    statements = [
        f"UPDATE orders SET address = {{zone: 2}}; {CREATE_INDEX}",
        "DELETE FROM orders WHERE id = 1",
        "UPDATE orders SET address = {zone: 3}; CREATE INDEX by_id ON orders (id)",
        CREATE_INDEX,
        "DELETE FROM orders",
    ]
    refusal, *replies = send_without_failover(start_cluster, SETUP, statements)
    assert "commit the update first" in refusal.error
    assert [reply.error for reply in replies] == [None] * 4
