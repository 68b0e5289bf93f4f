"""Cancellation, limits and failures of the query service."""

import contextlib
import urllib.parse

import psutil
import pyarrow.compute as pc

from harness import wait_until
from harness.query import QueryClient
from harness.tools import is_listening

from .support import (
    ENDLESS_QUERY,
    create_client,
    get_error,
    get_metric,
    list_engines,
    wait_for_engine_load,
)


def test_large_result_streams(client):
    with client.connect_flight() as connection, connection.cursor() as cursor:
        cursor.execute("FROM range(3000000)")
        assert pc.sum(cursor.fetch_arrow_table()[0]).as_py() == sum(range(3_000_000))
    with contextlib.closing(client.start_request("FROM range(1000000000000)")) as connection:
        assert b'{"range":100000}' in connection.getresponse().read(4 << 20)


def test_disconnect_cancels_a_query_and_frees_its_token(start_cluster):
    cluster = start_cluster("--query-arg=--max-queries-per-token=1")
    client = create_client(cluster, "single")
    with contextlib.closing(client.start_request(ENDLESS_QUERY)):
        wait_for_engine_load(cluster, is_busy=True)
        assert "--max-queries-per-token" in get_error(client, "SELECT 1")
        assert QueryClient(cluster).query_value("SELECT 2") == 2
    wait_for_engine_load(cluster, is_busy=False)
    assert client.query_value("SELECT 1") == 1


def test_timeout_and_revocation_end_a_query(cluster):
    client = create_client(cluster, "timed", "--statement-timeout", "1s")
    assert "statement timeout of 1s" in get_error(client, ENDLESS_QUERY)
    client = create_client(cluster, "revoked")
    with contextlib.closing(client.start_request(ENDLESS_QUERY)) as connection:
        wait_for_engine_load(cluster, is_busy=True)
        cluster.run_cli("token", "revoke", "revoked")
        assert connection.getresponse().status == 401
        wait_for_engine_load(cluster, is_busy=False)
    assert "is revoked" in get_error(client, "SELECT 1")


def test_request_timeout_ends_a_query(client):
    headers = {"statement-timeout": "200ms"}
    with contextlib.closing(client.start_request(ENDLESS_QUERY, headers)) as connection:
        assert b"statement timeout of 200ms" in connection.getresponse().read()


def test_interval_beyond_the_limit_of_arrow_is_an_error(client):
    for sql in ["SELECT to_hours(2562048)", "SELECT [to_hours(2562048)], random()"]:
        assert "exceeds Arrow's limit" in get_error(client, sql)


def test_engine_crash_fails_only_the_running_query(cluster):
    session = QueryClient(cluster, has_session=True)
    session.send("SET VARIABLE v = 3; BEGIN; SELECT 1")
    with contextlib.closing(QueryClient(cluster).start_request(ENDLESS_QUERY)) as connection:
        wait_for_engine_load(cluster, is_busy=True)
        list_engines(cluster)[0].kill()
        assert connection.getresponse().status == 503
    assert session.query_value("SELECT getvariable('v')") == 3


def test_query_beyond_the_memory_limit_fails_and_the_service_continues(start_cluster):
    cluster = start_cluster("--query-arg=--memory-limit=600MB", "--query-arg=--engine-threads=2")
    client = QueryClient(cluster)
    sql = "SELECT max(md5(repeat(range::VARCHAR, 1000000))) FROM range(1000, 2000)"
    assert "memory" in get_error(client, sql).lower()
    assert client.query_value("SELECT count(DISTINCT range) FROM range(20000000)") == 20_000_000


def test_memory_that_duckdb_does_not_count_fails_only_its_own_query(start_cluster):
    cluster = start_cluster("--query-arg=--memory-limit=1GB", "--query-arg=--engine-threads=2")
    client = QueryClient(cluster)

    def wait_for_free_memory():
        wait_until(lambda: get_metric(cluster, "engine_memory_bytes") < 300e6, "the memory is free")

    # Each would take gigabytes. The first function catches its failed allocation.
    sql = "SELECT json_serialize_sql('SELECT ' || repeat('(', 10000))->>'error'"
    assert "an allocation failed in the engine" in get_error(client, sql)
    wait_for_free_memory()
    sql = """SELECT json_transform('1', '"DECIMAL' || repeat('(', 10000) || '"')"""
    assert "DECIMAL((" in get_error(client, sql)
    wait_for_free_memory()
    assert client.query_value("SELECT count(DISTINCT range) FROM range(3000000)") == 3_000_000
    assert get_metric(cluster, "engine_failures_total") == 0


def test_huge_allocation_fails_only_its_own_query(start_cluster):
    cluster = start_cluster("--query-arg=--memory-limit=1GB", "--query-arg=--engine-threads=2")
    client = QueryClient(cluster)
    for sql in [
        "SELECT length(repeat('x', 900000000))",
        "SELECT length(repeat('x', 2000000000 + range)) FROM range(1)",
        "SELECT len(range(300000000 + range)) FROM range(1)",
        "SELECT repeat('x', 900000) FROM range(2000)",
    ]:
        assert "Out of Memory Error" in get_error(client, sql)
    assert client.query_value("SELECT length(repeat('x', 100000000 + range)) FROM range(1)") == 1e8
    assert get_metric(cluster, "engine_failures_total") == 0


def test_query_that_ends_engines_for_lack_of_memory_is_quarantined(start_cluster):
    cluster = start_cluster("--query-arg=--memory-limit=1GB", "--query-arg=--engine-threads=2")
    client = QueryClient(cluster)
    # DuckDB allocates 2 MiB for each field before it writes any, so no allocation is refused.
    fields = ", ".join(f"field_{index}: range::HUGEINT" for index in range(1500))
    sql = f"SELECT len(repeat([{{{fields}}}], 131000)) FROM range(1)"
    for _ in range(3):
        assert "so this one was ended" in get_error(client, sql)
        assert client.query_value("SELECT count(*) FROM range(1000)") == 1000
    assert "so it is refused" in get_error(client, sql)


def test_cancellation_does_not_end_an_engine_that_may_not_grow(cluster):
    client = QueryClient(cluster)
    with contextlib.closing(client.start_request(ENDLESS_QUERY)):
        wait_for_engine_load(cluster, is_busy=True)
        (engine,) = list_engines(cluster)
        # As the service does above its memory budget.
        engine.rlimit(psutil.RLIMIT_DATA, (1, engine.rlimit(psutil.RLIMIT_DATA)[1]))
    wait_for_engine_load(cluster, is_busy=False)
    assert list_engines(cluster) == [engine]


def test_status_reports_the_service(cluster):
    def list_states():
        return [service["state"] for service in cluster.get_status()["query_services"]]

    wait_until(lambda: list_states() == ["up"], "the service is up")
    cluster.kill_process("query-0")
    wait_until(lambda: list_states() == ["down"], "the service is down")
    assert "query_service_down" in [problem["code"] for problem in cluster.get_status()["problems"]]
    cluster.run_cli("node", "forget", "query-0")
    assert list_states() == []


def test_restarted_service_loads_the_tokens_before_it_answers(start_cluster):
    cluster = start_cluster()
    cluster.seal()
    client = QueryClient(cluster)
    uri = urllib.parse.urlsplit(client.service["http_uri"])
    for name in cluster.get_process_names("metadata"):
        cluster.pause_process(name)
    cluster.restart_process("query-0")
    wait_until(lambda: is_listening(uri.hostname, uri.port), "the port is open")
    with contextlib.closing(client.start_request("SELECT 1")) as connection:
        for name in cluster.get_process_names("metadata"):
            cluster.resume_process(name)
        assert connection.getresponse().status == 200
