"""One token cannot take all of a gateway's or service's resources away from another token."""

import contextlib

import psycopg
import pytest
from adbc_driver_manager import Error

from harness.endpoints import connect_flight
from harness.query import SESSION_HEADER, QueryClient
from tests.regressions.availability_support import (
    CheckError,
    check_condition,
    create_arguments,
    create_gateway_client,
    create_service_client,
    issue_token,
    poll_until,
)
from tests.regressions.guard_support import execute


def create_clients(cluster):
    """Returns the clients of a token that is limited to staging.*, and of another writer."""
    cluster.execute(
        "CREATE SCHEMA staging",
        "CREATE TABLE staging.notes (id INTEGER)",
        "CREATE TABLE orders AS SELECT 1 AS id",
    )
    tokens = [
        issue_token(cluster, "vendor", "writer", "--allow", "staging.*"),
        issue_token(cluster, "job", "writer"),
    ]
    return [create_gateway_client(cluster, token) for token in tokens]


@pytest.mark.xfail(
    strict=True, raises=CheckError, reason="idempotency keys are not scoped by token"
)
def test_key_of_a_limited_token_does_not_refuse_another_job(start_cluster):
    vendor, job = create_clients(start_cluster(*create_arguments()))
    headers = {"idempotency-key": "2027-01-09.csv"}
    vendor.execute("INSERT INTO staging.notes VALUES (1)", headers)
    reply = job.send_sql("INSERT INTO orders VALUES (7)", headers)
    check_condition(job.execute("FROM orders ORDER BY id").rows == [(1,), (7,)], reply)


@pytest.mark.xfail(
    strict=True, raises=CheckError, reason="--max-idempotency-keys has no share for each token"
)
def test_idempotency_keys(start_cluster):
    vendor, job = create_clients(start_cluster(*create_arguments("--max-idempotency-keys=100")))
    for index in range(100):
        vendor.send_sql(
            "INSERT INTO staging.notes VALUES (1)", {"idempotency-key": f"vendor-{index}"}
        )
    reply = job.send_sql("INSERT INTO orders VALUES (7)", {"idempotency-key": "job-1"})
    check_condition(not reply.error, reply)


@pytest.mark.xfail(
    strict=True, raises=CheckError, reason="the limit of sessions has no share for each token"
)
def test_sessions_with_state(start_cluster):
    vendor, job = create_clients(start_cluster(*create_arguments()))
    for _ in range(1024):
        vendor.send_sql("SET VARIABLE x = 1", {SESSION_HEADER: "new"})
    reply = job.send_sql("CREATE TEMP TABLE scratch (id INTEGER)", {SESSION_HEADER: "new"})
    check_condition(not reply.error, reply)


@pytest.mark.xfail(
    strict=True, raises=CheckError, reason="the limit of transactions has no share for each token"
)
def test_transactions(start_cluster):
    cluster = start_cluster(*create_arguments("--transaction-idle-timeout=10m"))
    vendor, job = create_clients(cluster)
    uri = cluster.endpoints.flight_uris[cluster.get_active_gateway_index()]
    options = {"adbc.flight.sql.rpc.timeout_seconds.query": "30"}
    with contextlib.suppress(Error), contextlib.ExitStack() as stack:
        with contextlib.suppress(Error):
            for _ in range(256):
                connection = stack.enter_context(connect_flight(uri, vendor.token, False, options))
                execute(connection, "FROM staging.notes")
        reply = job.send_sql("UPDATE orders SET id = 2", timeout_seconds=10)
    check_condition(not reply.error, reply)


@pytest.mark.xfail(
    strict=True, raises=CheckError, reason="--max-engines does not count engines of transactions"
)
def test_idle_transactions_respect_max_engines(start_cluster):
    cluster = start_cluster(*create_arguments(service_memory="2GiB"), "--query-arg=--max-engines=3")
    cluster.execute(
        "CREATE TABLE events AS SELECT range AS id, md5(range::TEXT) AS code FROM range(100000)"
    )
    dashboard = create_service_client(cluster, issue_token(cluster, "dashboard", "reader"))
    uri = QueryClient(cluster).get_postgres_uri()
    with contextlib.ExitStack() as stack:
        for _ in range(7):
            cluster.execute("INSERT INTO events VALUES (0, 'a')")
            cluster.seal()
            notebook = psycopg.connect(uri, options="-c statement_timeout=10s")
            stack.callback(notebook.close)
            with contextlib.suppress(psycopg.Error):
                notebook.execute("CREATE TEMPORARY TABLE draft AS SELECT count(*) FROM events")

        def count_engines():
            return len(cluster.get_process_tree("query-0")) - 1

        # One engine is the spare.
        is_within_limit = poll_until(lambda: count_engines() <= 4, 5)
        reply = dashboard.send_sql("SELECT len(list(code)) FROM events")
        check_condition(is_within_limit and not reply.error, f"{count_engines()} engines, {reply}")
