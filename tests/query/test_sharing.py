"""Query services forward queries to owners, and copy partial results from each other."""

import itertools
import signal
import time
import uuid
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from harness import wait_until
from harness.query import QueryClient
from tests.conftest import create_cluster_factory
from tests.query.support import crash_engines_of_query, create_client, get_error
from tests.query.test_incremental import COLUMNS, INCREMENTAL_QUERIES, INSERT_EVENTS

NAMES = [f"query-{index}" for index in range(4)]
ENDLESS_QUERY = "SELECT sum(hash(id + range)) FROM events, range(1000000000)"
# Owners follow the name of the table, so some of these views have each service as their owner.
VIEW_COUNT = 64
alias_numbers = itertools.count()


@pytest.fixture(scope="module")
def cluster():
    with create_cluster_factory() as start:
        cluster = start(
            f"--query-services={len(NAMES)}",
            "--query-arg=--reuse-min-rows=0",
            "--query-arg=--engine-threads=2",
            "--query-arg=--warm-up-time=0s",
        )
        cluster.execute(
            f"CREATE TABLE events {COLUMNS}",
            INSERT_EVENTS.format(table="events", start=0, end=700_000),
            "CREATE TABLE other AS SELECT 1 AS id",
            *(f"CREATE VIEW events_{index} AS FROM events" for index in range(VIEW_COUNT)),
        )
        cluster.seal()
        wait_for_peer_count(cluster, NAMES, len(NAMES) - 1)
        yield cluster


def sum_metric(cluster, metric_name, names=NAMES):
    return cluster.sum_metric(f"pagelayer_query_{metric_name}", *names)


def wait_for_peer_count(cluster, names, peer_count):
    wait_until(
        lambda: all(sum_metric(cluster, "peers", [name]) == peer_count for name in names),
        f"each service has {peer_count} peers",
    )


def create_query(expression="count(*)"):
    """Each has its own routing key."""
    number = next(alias_numbers)
    source = f"events_{number % VIEW_COUNT}" if "rowid" not in expression else "events"
    return f"SELECT {expression} AS value_{number} FROM {source} WHERE id % 7 = 1"


def wait_until_owner(cluster, name):
    """Waits until `name` answers a query that query-0 has received."""

    def count_scans():
        # A replication also runs on `name`, but is not a scan.
        series = 'pagelayer_query_executions_total{execution="full"}'
        return cluster.get_metrics(name).get(series, 0)

    initial_count = count_scans()

    def has_answered():
        # It has no partial results, so only one owner runs it.
        assert QueryClient(cluster).query_value(create_query("median(id % 7)")) == 1
        return count_scans() > initial_count

    wait_until(has_answered, f"query-0 forwards a query to {name}")


def test_forwarded_queries_and_copied_partial_results_equal_plain_duckdb(cluster):
    typed_query = """SELECT id::HUGEINT, priority, [time], {'a': charge}, to_days(id::INT), NULL,
        instant::VARCHAR, %s, getvariable('label') FROM events WHERE id = %s"""
    queries = [(sql, None) for sql in INCREMENTAL_QUERIES[:8]]
    queries += [(typed_query, [uuid.UUID(int=5), 7]), ("FROM events WHERE id < 0", None)]
    for index in range(len(NAMES)):
        cluster.execute(f"UPDATE events SET charge = charge + 1, time = time WHERE id = {index}")
        cluster.seal()
        with QueryClient(cluster, index).connect_postgres() as connection:
            connection.execute("SET TimeZone = 'Europe/Berlin'")
            connection.execute(f"SET VARIABLE label = {index}")
            results = []
            for reuse in ("on", "on", "off"):
                connection.execute(f"SET pagelayer.reuse = {reuse}")
                cursors = (connection.execute(*query) for query in queries)
                results.append([(str(cursor.description), cursor.fetchall()) for cursor in cursors])
            assert results[0] == results[1] == results[2]
    assert sum_metric(cluster, "forwarded_total") > 0
    assert sum_metric(cluster, "reuse_failures_total") == 0
    wait_until(lambda: sum_metric(cluster, "replications_total") > 0, "a second owner has a copy")


def test_old_snapshot_is_read_locally_with_copied_partial_results(cluster):
    sql = create_query("sum(id), max(priority), sum(charge), min(instant)") + " AND time > '{}'"
    for year in range(2000, 2004):
        expected = QueryClient(cluster).send(sql.format(f"{year}-01-01"))
    cluster.execute("UPDATE events SET charge = charge + 1 WHERE id = 1")
    cluster.seal()
    forwarded_count = sum_metric(cluster, "forwarded_total")
    copied_bytes = sum_metric(cluster, "copied_partial_bytes_total")
    for index in range(len(NAMES)):
        client = QueryClient(cluster, index)
        client.send("SELECT 1")
        reply = client.send(sql.format("2010-01-01"), expected["snapshot_id"])
        assert (reply["rows"], reply["execution"]) == (expected["rows"], "incremental")
    assert sum_metric(cluster, "forwarded_total") == forwarded_count
    assert sum_metric(cluster, "copied_partial_bytes_total") > copied_bytes


def test_only_the_first_of_the_services_fills_a_query(cluster):
    old_id = cluster.seal()
    cluster.execute("UPDATE events SET charge = charge + 1 WHERE id = 2")
    cluster.seal()
    sql = create_query("max(id % 1013)")
    for index, name in enumerate(NAMES):
        client = QueryClient(cluster, index)
        client.send("SELECT 1")
        copied_bytes = sum_metric(cluster, "copied_partial_bytes_total", [name])
        # An old snapshot is read by the service that receives the query.
        reply = client.send(f"{sql} AND time > '2026-03-29 01:02:03'", old_id)
        assert (list(reply["rows"][0].values()), reply["execution"]) == ([1012], "incremental")
        has_copied = sum_metric(cluster, "copied_partial_bytes_total", [name]) > copied_bytes
        assert has_copied or index == 0


def test_owner_applies_the_limits_of_the_clients_token(cluster):
    allowed = create_client(cluster, "allowed", "--allow=main.events*", "--statement-timeout=2s")
    denied = create_client(cluster, "denied", "--allow=main.other")
    sql = create_query()
    for index in range(len(NAMES)):
        client = QueryClient(cluster, index, denied.token)
        wait_until(lambda client=client: not get_error(client, "SELECT 1"), "the token is known")
        assert QueryClient(cluster, index).query_value(sql) == 100_000
        assert QueryClient(cluster, index, allowed.token).query_value(sql) == 100_000
        assert get_error(client, sql).startswith("403")
    assert "statement timeout" in get_error(allowed, ENDLESS_QUERY)
    wait_until(lambda: sum_metric(cluster, "running") == 0, "no query runs")


def test_cancellation_reaches_the_owner(cluster):
    for index in range(len(NAMES)):
        with (
            QueryClient(cluster, index).connect_postgres() as connection,
            ThreadPoolExecutor() as executor,
        ):
            connection.execute("SET statement_timeout = '60s'")
            query = executor.submit(connection.execute, ENDLESS_QUERY)
            wait_until(lambda: sum_metric(cluster, "running") > 0, "the query runs")
            connection.cancel_safe()
            with pytest.raises(psycopg.errors.QueryCanceled, match="the client cancelled"):
                query.result()
        wait_until(lambda: sum_metric(cluster, "running") == 0, "no query runs")


def test_large_volatile_and_failing_queries_behave_as_on_one_service(cluster):
    for index in range(len(NAMES)):
        client = QueryClient(cluster, index)
        with client.connect_flight() as connection, connection.cursor() as cursor:
            cursor.execute("FROM events")
            assert cursor.fetch_arrow_table().num_rows == 700_000
        sql = "SELECT random() FROM other"
        assert client.query_value(sql) != client.query_value(sql)
        assert "Conversion Error" in get_error(client, "SELECT ('x' || id)::INT FROM other")
        script = "BEGIN; CREATE TEMP TABLE other AS SELECT 2; FROM other"
        assert client.query_value(script) == 2


def test_query_that_crashes_its_owner_runs_on_no_other_service(start_cluster):
    cluster = start_cluster("--query-services=3", "--query-arg=--engine-threads=2")
    cluster.execute("CREATE TABLE events AS SELECT range AS id FROM range(1000)")
    cluster.seal()
    wait_for_peer_count(cluster, NAMES[:3], 2)
    clients = [QueryClient(cluster, index) for index in range(3)]
    crash_count = sum(crash_engines_of_query(cluster, client, ENDLESS_QUERY) for client in clients)
    # On a saturated machine, a service may bypass the owner.
    bypass_count = sum(
        sum_metric(cluster, name, NAMES[:3]) for name in ["hedges_total", "peer_errors_total"]
    )
    assert 1 <= crash_count <= 1 + bypass_count


@pytest.mark.parametrize("offset_seconds", [0.3, -0.3])
def test_owners_time_lies_within_the_request(cluster, offset_seconds):
    def check_forwarded_time():
        initial_count, started_at = sum_metric(cluster, "forwarded_total"), time.time()
        now = QueryClient(cluster).query_value(create_query("epoch(now()) + 0 * max(rowid)"))
        is_current = started_at <= now - offset_seconds <= time.time()
        is_forwarded = sum_metric(cluster, "forwarded_total") > initial_count
        # The offset does not apply to the engines of query-0.
        assert is_current or not is_forwarded
        return is_forwarded

    cluster.set_clock_offset("query-0", offset_seconds)
    try:
        wait_until(check_forwarded_time, "a query is forwarded")
    finally:
        cluster.set_clock_offset("query-0", 0)


@pytest.mark.parametrize("fault", ["kill", "pause", "pause engines"])
def test_failed_owner_causes_no_error(cluster, fault):
    wait_until_owner(cluster, "query-1")
    metric_name = "hedges_total" if fault == "pause engines" else "peer_errors_total"
    initial_count = sum_metric(cluster, metric_name, ["query-0"])
    paused = {"kill": slice(0), "pause": slice(None), "pause engines": slice(1, None)}[fault]
    for process in cluster.get_process_tree("query-1")[paused]:
        process.suspend()
    if fault == "kill":
        cluster.kill_process("query-1")

    def has_noticed_fault():
        assert QueryClient(cluster).query_value(create_query()) == 100_000
        return sum_metric(cluster, metric_name, ["query-0"]) > initial_count

    try:
        wait_until(has_noticed_fault, "query-0 bypasses query-1")
    finally:
        if fault == "kill":
            cluster.restart_process("query-1")
        else:
            cluster.signal_process("query-1", signal.SIGCONT)
    wait_until(lambda: is_answering(cluster, 1), "query-1 answers")


def is_answering(cluster, index):
    try:
        return not get_error(QueryClient(cluster, index), "SELECT 1")
    except OSError:
        return False


def test_owner_with_another_default_time_zone_is_not_used(cluster):
    cluster.restart_process("query-2", {"TZ": "Asia/Tokyo"})
    wait_until(lambda: is_answering(cluster, 2), "query-2 answers")
    for index in (0, 2):
        client, expression = QueryClient(cluster, index), "to_timestamp(0)::VARCHAR"
        expected = client.query_value(f"SELECT {expression}")
        for _ in range(20):
            assert client.query_value(create_query(f"max({expression})")) == expected


def test_only_a_query_service_token_joins_the_group(cluster, tmp_path):
    command = cluster.get_process("query-3")["command"]
    for role, peer_count in [("reader", 2), ("writer", 2), ("query-service", 3)]:
        config_path = tmp_path / f"{role}.toml"
        cluster.run_cli("token", "create", f"new-{role}", "--role", role, "--output", config_path)
        command[command.index("--config") + 1] = str(config_path)
        cluster.terminate_process("query-3")
        cluster.restart_process("query-3")
        wait_until(lambda: is_answering(cluster, 3), "query-3 answers")
        wait_for_peer_count(cluster, NAMES[:3], peer_count)
        assert sum_metric(cluster, "peers", ["query-3"]) == (3 if role == "query-service" else 0)
        assert QueryClient(cluster, 3).query_value(create_query()) == 100_000
