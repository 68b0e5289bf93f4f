"""A DELETE that runs out of memory has no effect, so its rows can be deleted later."""

import pytest

from tests.regressions.availability_support import (
    CheckError,
    check_condition,
    create_gateway_client,
    open_transaction,
    poll_until,
)


def start_with_tables(start_cluster):
    limits = ["--gateway-arg=--engine-memory-limit=64MiB", "--gateway-arg=--engine-threads=1"]
    idle_timeout = "--gateway-arg=--transaction-idle-timeout=10m"
    cluster = start_cluster(*limits, idle_timeout, "--query-services=0", mounts=0)
    client = create_gateway_client(cluster)
    client.execute("CREATE TABLE events AS SELECT range::INTEGER AS id FROM range(1000000)")
    client.execute("CREATE TABLE notes AS SELECT range AS id, 'x' AS note FROM range(1000000)")
    cluster.seal()
    return cluster, client


def run_failing_delete(client):
    # The strings of a failed update fill the engine's memory until the next checkpoint.
    reply = client.send_sql("UPDATE notes SET note = repeat('z', 400)")
    assert reply.reason == "resource_exhausted"
    assert client.send_sql("DELETE FROM events WHERE id % 2 = 0").error
    client.execute("DROP TABLE notes")


def test_retried_delete_succeeds_after_a_failed_delete(start_cluster):
    cluster, client = start_with_tables(start_cluster)
    session_headers = client.open_session()
    with open_transaction(cluster, "SELECT count(*) FROM events"):
        run_failing_delete(client)
    cluster.seal()
    assert client.execute("SELECT count(*) FROM events").rows == [(1000000,)]
    assert poll_until(lambda: not client.send_sql("DELETE FROM events WHERE id > 0").error, 120)
    assert client.execute("FROM events").rows == [(0,)]
    assert client.is_session_alive(session_headers)


@pytest.mark.xfail(strict=True, raises=CheckError, reason="only a reopen frees the marked rows")
def test_delete_succeeds_beside_an_open_transaction(start_cluster):
    cluster, client = start_with_tables(start_cluster)
    with open_transaction(cluster, "SELECT count(*) FROM events"):
        run_failing_delete(client)
        cluster.seal()
        reply = client.send_sql("TRUNCATE events")
    assert reply.reason in (None, "conflict"), reply
    check_condition(not reply.error, reply)
