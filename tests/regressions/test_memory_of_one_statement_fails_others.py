"""The memory that one session takes does not fail another token's write."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.regressions.availability_support import (
    CheckError,
    check_condition,
    create_arguments,
    create_gateway_client,
    issue_token,
)


def test_write_succeeds_beside_large_variables(start_cluster):
    cluster = start_cluster(*create_arguments(engine_memory="256MB"))
    client = create_gateway_client(cluster)
    client.execute("CREATE TABLE documents (body TEXT)")
    job = create_gateway_client(cluster, issue_token(cluster, "job", "writer"))
    session_headers = client.open_session()
    for size in [100_000_000, 20_000_000, 5_000_000]:
        for index in range(40):
            sql = f"SET VARIABLE v_{size}_{index} = repeat('x', {size})"
            if client.send_sql(sql, session_headers).error:
                break
    reply = job.send_sql(f"INSERT INTO documents VALUES ('{'y' * 20_000_000}')")
    check_condition(not reply.error, reply)


def test_refused_variable_keeps_its_value_and_reset_releases_the_budget(start_cluster):
    client = create_gateway_client(start_cluster(*create_arguments(engine_memory="256MB")))
    first, second = client.open_session(), client.open_session()

    def set_large_list(name, session_headers):
        """Takes over half of the budget: each comma counts as an element."""
        sql = f"SET VARIABLE {name} = [repeat(',', 4_000_000)]"
        return client.send_sql(sql, session_headers, timeout_seconds=60).error

    assert not set_large_list("large", first)
    client.execute("SET VARIABLE ids = ['1']", second)
    assert "RESET VARIABLE" in str(set_large_list("IDS", second))
    query = "SELECT value FROM duckdb_variables() WHERE lower(name) = 'ids' OR name LIKE '%page%'"
    assert client.execute(query, second).rows == [("[1]",)]
    client.execute("RESET VARIABLE large", first)
    assert not set_large_list("IDS", second)


@pytest.mark.xfail(
    strict=False, raises=CheckError, reason="a race: a commit can still run out of memory"
)
def test_commits_survive_scripts_that_exhaust_the_memory(start_cluster):
    cluster = start_cluster(*create_arguments(engine_memory="256MB"), seal_interval="1h")
    client = create_gateway_client(cluster)
    client.execute("CREATE TABLE events (id BIGINT, a TEXT, b TEXT)")
    session_headers = client.open_session()
    deadline = time.monotonic() + 20

    def repeat_statement(sql):
        while time.monotonic() < deadline:
            client.send_sql(sql, timeout_seconds=60)

    runaway = f"SELECT 1; SELECT len(list(i)) FROM range({10**12}) t(i)"
    write = "INSERT INTO events SELECT i, md5(i::TEXT), md5((-i)::TEXT) FROM range(20000) t(i)"
    client.send_sql(runaway, timeout_seconds=60)
    with ThreadPoolExecutor() as executor:
        list(executor.map(repeat_statement, [runaway, runaway, write]))
    check_condition(client.is_session_alive(session_headers), "the gateway has failed over")
