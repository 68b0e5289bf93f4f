"""Admission, unread results and hung engines of the query service."""

import contextlib
import json
import os
import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psutil
import psycopg
import pytest

from harness import wait_until
from harness.query import QueryClient
from tests.conftest import create_cluster_factory
from tests.mount.support import publish_version

from .support import ENDLESS_QUERY, create_client, get_metric, list_engines

# More than an engine needs to open a snapshot.
MIN_BULK_CPU_SECONDS = 0.5
TYPED_EXTRACT = """
SELECT range, ['a', 'b'][range % 2 + 1]::ENUM('a', 'b'), [range, NULL], repeat('x', 200)
FROM range(40000)
"""


@pytest.fixture(scope="module")
def cluster():
    arguments = ["memory-limit=1GB", "engine-threads=2", "max-engines=3", "spool-limit=100MB"]
    with create_cluster_factory() as start:
        cluster = start(*(f"--query-arg=--{argument}" for argument in arguments))
        cluster.seal()
        yield cluster


@pytest.fixture
def stack():
    with contextlib.ExitStack() as stack:
        yield stack


def open_cursor(stack, client, sql):
    connection = stack.enter_context(contextlib.closing(client.connect_postgres(autocommit=False)))
    connection.execute(f"DECLARE extract CURSOR FOR {sql}")
    connection.execute("FETCH 1 FROM extract")
    return connection


def wait_for_metric(cluster, name, expected):
    wait_until(lambda: get_metric(cluster, name) == expected, f"{name} is {expected}")


def has_runnable_thread(process):
    """Unlike its CPU share, this does not depend on the machine's other programs."""
    threads = (psutil.Process(thread.id) for thread in process.threads())
    return any(thread.status() == psutil.STATUS_RUNNING for thread in threads)


def test_800_simultaneous_queries_of_one_token_succeed(cluster, stack):
    client = QueryClient(cluster)
    connections = [stack.enter_context(client.connect_postgres()).pgconn for _ in range(800)]
    for index, connection in enumerate(connections):
        connection.send_query(f"SELECT count(*) FROM range({index})".encode())
    values = [int(connection.get_result().get_value(0, 0)) for connection in connections]
    assert values == list(range(800))
    assert not any(connection.get_result() for connection in connections)


def test_sustained_overload_is_refused_with_a_retryable_error(start_cluster, stack):
    cluster = start_cluster("--query-arg=--engine-threads=1", "--query-arg=--max-queue-delay=0s")
    client, other_client = QueryClient(cluster), create_client(cluster, "other")
    for index in range(16):
        stack.callback(client.start_request(f"{ENDLESS_QUERY} WHERE range > {index}").close)
    wait_until(
        lambda: get_metric(cluster, "running") + get_metric(cluster, "queued") == 16,
        "every query runs or waits",
    )
    with contextlib.closing(client.start_request(f"{ENDLESS_QUERY} WHERE range > 16")) as request:
        response = request.getresponse()
        assert (response.status, b"--max-queue-delay" in response.read()) == (429, True)
    assert other_client.query_value("SELECT 2") == 2


def test_queries_that_wait_for_pages_do_not_queue_while_cores_are_idle(cluster, stack):
    cluster.execute("CREATE TABLE cold AS SELECT hash(range) AS value FROM range(1000000)")
    cluster.seal()
    client = QueryClient(cluster)
    # It is volatile, because a request that waits for partial results gives up its slot.
    sql = "SELECT max(value % {}) AS remainder FROM cold WHERE random() < 2 LIMIT {}"
    # These runs read no page, and show that the template is short.
    for index in range(3):
        client.send(sql.format(index + 1, 0))
    cluster.pause_process("mount-0")
    try:
        requests = [client.start_request(sql.format(index + 2, 1)) for index in range(16)]
        for request in requests:
            stack.callback(request.close)
        wait_for_metric(cluster, "running", len(requests))
    finally:
        cluster.resume_process("mount-0")
    for index, request in enumerate(requests):
        assert json.load(request.getresponse())["rows"] == [{"remainder": index + 1}]


def test_long_query_moves_to_a_bulk_engine_beside_another_token(cluster, stack):
    analyst, dashboard = create_client(cluster, "analyst"), QueryClient(cluster)
    stack.callback(analyst.start_request(ENDLESS_QUERY).close)

    def list_busy_priorities():
        assert dashboard.query_value("SELECT random() < 2")
        service, *children = cluster.get_process_tree("query-0")
        with contextlib.suppress(psutil.NoSuchProcess, ProcessLookupError):
            # On a saturated machine, a bulk engine can take a minute to open its snapshot.
            engines = {
                child for child in children if os.sched_getscheduler(child.pid) != os.SCHED_OTHER
            }
            busy_engines = filter(has_runnable_thread, engines.union(list_engines(cluster)))
            return [engine.nice() - service.nice() for engine in busy_engines]

    expected = min(10, 19 - psutil.Process().nice())
    wait_until(lambda: list_busy_priorities() == [expected], "only a bulk engine is busy")
    # The gauge is sampled periodically, so it can still count the dashboard's last query.
    wait_for_metric(cluster, "running", 1)

    def has_bulk_engine_progressed():
        with contextlib.suppress(psutil.NoSuchProcess, ProcessLookupError):
            return any(
                os.sched_getscheduler(engine.pid) != os.SCHED_OTHER
                and engine.cpu_times().user > MIN_BULK_CPU_SECONDS
                for engine in list_engines(cluster)
            )

    wait_until(has_bulk_engine_progressed, "a bulk engine runs the query on its snapshot", 120)
    stack.close()
    wait_for_metric(cluster, "running", 0)


def test_spooled_results_outlive_their_engines(cluster, stack):
    connections = []
    for version in range(4):
        publish_version(cluster, "t", version)
        connections.append(open_cursor(stack, QueryClient(cluster), TYPED_EXTRACT))
    wait_for_metric(cluster, "engines", 1)
    assert get_metric(cluster, "spool_bytes") > 0
    expected = [(index, "ab"[index % 2], [index, None], "x" * 200) for index in range(1, 40000)]
    for connection in connections:
        assert connection.execute("FETCH ALL FROM extract").fetchall() == expected
    wait_for_metric(cluster, "spool_bytes", 0)
    wait_for_metric(cluster, "result_memory_bytes", 0)


def test_unread_cached_result_is_charged(cluster, stack):
    cluster.execute("CREATE TABLE hashes AS SELECT md5(range::VARCHAR) FROM range(5000)")
    cluster.seal()
    client, sql = QueryClient(cluster), "FROM hashes"
    wait_until(lambda: client.send(sql)["execution"] == "cached", "the result is cached")
    wait_for_metric(cluster, "result_memory_bytes", 0)
    open_cursor(stack, client, sql)
    assert get_metric(cluster, "result_memory_bytes") > 5000 * 32


def test_unread_result_beyond_both_budgets_fails_alone(cluster, stack):
    connection = open_cursor(stack, create_client(cluster, "grid"), "FROM range(1000000000000)")
    other_connection = open_cursor(stack, QueryClient(cluster), "FROM range(3)")
    wait_until(lambda: get_metric(cluster, "discarded_results_total"), "the result is discarded")
    wait_for_metric(cluster, "spool_bytes", 0)
    with pytest.raises(psycopg.errors.InsufficientResources, match="--spool-limit"):
        connection.execute("FETCH ALL FROM extract")
    assert other_connection.execute("FETCH ALL FROM extract").fetchall() == [(1,), (2,)]


def test_slow_reader_gets_a_result_that_exceeds_the_spool_limit(cluster):
    sql = "SELECT repeat('x', 100) AS text FROM range(700000)"
    with contextlib.closing(QueryClient(cluster).start_request(sql)) as request:
        response, parts = request.getresponse(), []
        while part := response.read(1 << 20):
            parts.append(part)
            time.sleep(0.04)
    assert b"".join(parts).count(b'{"text":') == 700_000


def test_error_in_a_late_row_fails_a_spooled_result(cluster, stack):
    sql = "SELECT if(range < 3000000, range, error('late row')) FROM range(3000001)"
    with pytest.raises(psycopg.Error, match="late row"):
        open_cursor(stack, QueryClient(cluster), sql).execute("FETCH ALL FROM extract")


def test_transactions_on_more_snapshots_than_engines_wait_for_each_other(cluster, stack):
    connections = []
    for version in range(8):
        publish_version(cluster, "t", version)
        connections.append(stack.enter_context(QueryClient(cluster).connect_postgres(False)))
        connections[-1].execute("SELECT 1")
    with ThreadPoolExecutor(8) as executor:
        rows = executor.map(lambda connection: connection.execute("FROM t").fetchone(), connections)
        assert list(rows) == [(version,) for version in range(8)]


def test_equal_queries_whose_result_is_too_large_to_cache_run_at_once(cluster, stack):
    sql = (
        "SELECT repeat('x', 1000), (SELECT max(hash(range)) FROM range(200000000)) FROM range(6000)"
    )
    client = QueryClient(cluster)
    client.send(sql)
    for _ in range(3):
        stack.callback(client.start_request(sql).close)
    wait_for_metric(cluster, "running", 3)


def test_query_succeeds_without_a_spill_directory(cluster, stack):
    directory = Path(cluster.get_process("query-0")["data_dir"]) / "spill"
    shutil.rmtree(directory, ignore_errors=True)
    directory.write_text("")
    stack.callback(directory.unlink)
    publish_version(cluster, "t", 20)
    assert QueryClient(cluster).query_value("FROM t") == 20


def test_paused_engine_is_replaced(cluster):
    client = QueryClient(cluster)
    assert client.query_value("SELECT random() < 2")
    for engine in cluster.get_process_tree("query-0")[1:]:
        with contextlib.suppress(psutil.NoSuchProcess):
            engine.suspend()
            wait_until(lambda engine=engine: engine.status() == "stopped", "the engine is paused")
    assert client.query_value("SELECT random() < 2")
