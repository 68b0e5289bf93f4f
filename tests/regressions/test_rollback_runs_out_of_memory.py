"""The rollback of a write that has exhausted the engine's memory causes no failover."""

from tests.regressions.availability_support import create_arguments, create_gateway_client

ATTEMPT_COUNT = 60


def test_rollbacks_of_large_deletes_keep_the_term(start_cluster):
    cluster = start_cluster(*create_arguments(engine_memory="64MiB"))
    client = create_gateway_client(cluster)
    client.execute("CREATE TABLE events AS SELECT range::INTEGER AS id FROM range(30000000)")
    cluster.seal()
    session_headers = client.open_session()
    for _ in range(ATTEMPT_COUNT):
        reply = client.send_sql("BEGIN; DELETE FROM events WHERE id % 2 = 0; ROLLBACK")
        assert reply.reason in (None, "resource_exhausted", "conflict"), reply
    assert client.is_session_alive(session_headers)
