"""A timeout or a cancellation ends a statement that waits in a queue or is being bound."""

import contextlib
import json
import time
from concurrent.futures import ThreadPoolExecutor, wait

import pytest
from adbc_driver_manager import Error

from harness.endpoints import connect_flight
from tests.regressions.availability_support import (
    check_condition,
    create_arguments,
    create_gateway_client,
    issue_token,
    open_transaction,
    poll_until,
    read_reply,
    wait_for_listed_statement,
)
from tests.regressions.guard_support import execute

TIMEOUT_HEADERS = {"statement-timeout": "1s"}
REPLY_TIMEOUT_SECONDS = 8


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(*create_arguments("--transaction-idle-timeout=10m"))


@contextlib.contextmanager
def block_write_queue(cluster):
    """Yields a client while a transaction locks `shipments` and one UPDATE waits for the lock."""
    client = create_gateway_client(cluster)
    client.execute("CREATE TABLE shipments AS SELECT 1 AS id, 0 AS weight")
    with (
        open_transaction(cluster, "UPDATE shipments SET weight = 111"),
        contextlib.closing(client.start_request("UPDATE shipments SET weight = 222")),
    ):
        wait_for_listed_statement(cluster, "weight = 222")
        # Nothing reports that the UPDATE has left the queue and waits for the lock.
        time.sleep(1)
        yield client


def test_timeout_ends_a_queued_write(cluster):
    with block_write_queue(cluster) as client:
        reply = client.send_sql(
            "UPDATE shipments SET weight = 333", TIMEOUT_HEADERS, REPLY_TIMEOUT_SECONDS
        )
    check_condition(reply.reason != "no_reply", reply)


def test_cancel_ends_a_queued_write(cluster):
    with block_write_queue(cluster) as client:
        request = client.start_request("UPDATE shipments SET weight = 333")
        statement_id = wait_for_listed_statement(cluster, "weight = 333")
        time.sleep(1)
        cluster.run_cli("statement", "cancel", statement_id)
        reply = read_reply(request, REPLY_TIMEOUT_SECONDS)
    check_condition(reply.reason != "no_reply", reply)


def test_timeout_ends_a_slow_binding(cluster):
    token = issue_token(cluster, "job", "writer", "--statement-timeout", "3s")
    create_gateway_client(cluster, token)
    uri = cluster.endpoints.flight_uris[cluster.get_active_gateway_index()]

    def run_statement():
        # The binder evaluates the argument, which takes 9 * 10^10 steps.
        sql = "FROM range(levenshtein(repeat('a', 300000), repeat('b', 300000))) LIMIT 1"
        with contextlib.suppress(Error), connect_flight(uri, token) as connection:
            execute(connection, sql)

    with ThreadPoolExecutor() as executor:
        try:
            future = executor.submit(run_statement)
            is_listed = poll_until(
                lambda: "levenshtein" in cluster.run_cli("statement", "list").stdout, 3
            )
            has_ended = bool(wait([future], REPLY_TIMEOUT_SECONDS).done)
        finally:
            cluster.kill_all()
    check_condition(has_ended and is_listed, f"{has_ended=}, {is_listed=}")


def test_timeout_ends_a_statement_with_many_parameters(cluster):
    client = create_gateway_client(cluster)
    client.execute("CREATE TABLE orders AS SELECT range AS id FROM range(100)")
    ids = list(range(48_000))
    body = {
        "sql": f"DELETE FROM orders WHERE id IN ({', '.join('?' * len(ids))})",
        "parameters": ids,
    }
    headers = TIMEOUT_HEADERS | {"content-type": "application/json"}
    reply = client.send_sql(json.dumps(body), headers, REPLY_TIMEOUT_SECONDS)
    check_condition(reply.reason != "no_reply", reply)


def test_timeout_ends_a_slow_binding_without_a_prepare(cluster):
    client = create_gateway_client(cluster)
    sql = "FROM range(levenshtein(repeat('a', 300000), repeat('b', 300000))) LIMIT 1"
    try:
        reply = client.send_sql(sql, TIMEOUT_HEADERS, REPLY_TIMEOUT_SECONDS)
        assert "statement timeout" in reply.error
        assert client.send_sql("SELECT 1").rows == [(1,)]
    finally:
        cluster.kill_all()


def test_cancelled_writes_leave_the_others_of_their_queue(cluster):
    with block_write_queue(cluster) as client:
        kept = client.start_request("UPDATE shipments SET id = id + 10")
        for _ in range(2):
            reply = client.send_sql("UPDATE shipments SET id = id + 100", TIMEOUT_HEADERS)
            assert "statement timeout" in reply.error
    assert read_reply(kept, 60).error is None
    assert cluster.execute("SELECT id FROM shipments") == [(11,)]
