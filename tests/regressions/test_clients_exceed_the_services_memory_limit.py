"""A query service's own process stays below `--memory-limit`, whatever its clients send."""

import contextlib
import select
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from harness.query import SESSION_HEADER, QueryClient
from tests.regressions.availability_support import (
    MEBIBYTE,
    check_condition,
    create_arguments,
    create_service_client,
    get_peak_memory,
    issue_token,
)

LIMIT_BYTES = 512 * MEBIBYTE


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(*create_arguments(service_memory="512MiB"))


def get_service_peak(cluster):
    return get_peak_memory(cluster.get_process("query-0")["pid"])


def check_service_peak(cluster):
    peak_bytes = get_service_peak(cluster)
    check_condition(peak_bytes < LIMIT_BYTES, f"a peak of {peak_bytes // MEBIBYTE} MiB")


def send_postgres_query(cluster, sql):
    uri = QueryClient(cluster).get_postgres_uri()
    with (
        psycopg.connect(uri, autocommit=True, options="-c statement_timeout=5s") as connection,
        contextlib.suppress(psycopg.Error),
    ):
        connection.execute(sql)


def test_long_postgres_messages(cluster):
    sql = "SELECT 1 IN (" + "1," * 7_500_000 + "1)"
    with ThreadPoolExecutor(2) as executor:
        list(executor.map(lambda _: send_postgres_query(cluster, sql), range(2)))
    check_service_peak(cluster)


def test_result_with_long_text(cluster):
    label = "a" * 20_000
    send_postgres_query(cluster, f"SELECT list('{label}'::ENUM('{label}')) FROM range(30000)")
    check_service_peak(cluster)


def test_variables_of_idle_sessions(cluster):
    client = create_service_client(cluster)
    for index in range(1000):
        client.send_sql(
            f"SET VARIABLE ids = repeat('{index:09},', 100000)", {SESSION_HEADER: "new"}
        )
        if get_service_peak(cluster) >= LIMIT_BYTES:
            break
    check_service_peak(cluster)
    other_client = create_service_client(cluster, issue_token(cluster, "dashboard", "reader"))
    other_client.execute("SET VARIABLE ids = repeat('1,', 100000)", {SESSION_HEADER: "new"})


def test_clients_that_do_not_read(cluster):
    cluster.execute(
        "CREATE TABLE documents AS SELECT i AS id, repeat(md5(i::TEXT), 160) AS body"
        " FROM range(8000) t(i)"
    )
    cluster.seal()
    client = create_service_client(cluster)
    with contextlib.ExitStack() as stack:
        for _ in range(80):
            connection = client.start_request("SELECT * FROM documents")
            stack.callback(connection.close)
            select.select([connection.sock], [], [], 5)
            if get_service_peak(cluster) >= LIMIT_BYTES:
                break
        check_service_peak(cluster)
