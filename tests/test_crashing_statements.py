"""A statement that has killed the engine is refused, so that it causes one failover."""

import contextlib
import itertools
import json
import signal
import threading
from concurrent.futures import ThreadPoolExecutor, wait

import pagelayer
import psutil
import psycopg
import pyarrow as pa
import pytest
from adbc_driver_manager import ProgrammingError
from pagelayer.retry import MAXIMUM_FAILOVER_COUNT

from harness import wait_until
from harness.crashing_statement import (
    CRASHING_STATEMENT,
    create_crashing_statement,
    import_crashing_value,
)
from harness.query import QueryClient
from tests.query.support import (
    ENDLESS_QUERY,
    crash_engines_of_query,
    get_error,
    get_metric,
    list_engines,
    measure_cpu_percent,
    wait_for_engine_load,
)

WRITER_COUNT = 4
# More than the rejections after which two gateways halt.
CRASH_COUNT = 8


def count_terms(cluster):
    gateways = cluster.get_process_names("gateway")
    return cluster.sum_metric("pagelayer_gateway_terms_total", *gateways)


def test_crashing_statement_gets_a_final_error_from_every_gateway(cluster):
    import_crashing_value(cluster)
    cluster.run_cli("sql", "CREATE TABLE events (id BIGINT)")
    term_count = count_terms(cluster)
    result = cluster.run_cli("sql", CRASHING_STATEMENT, check=False)
    assert "has crashed the engine" in result.stderr
    assert "INTERNAL Error" in result.stderr
    for gateway_index in range(len(cluster.endpoints.flight_uris)):
        with (
            cluster.endpoints.connect_writer(gateway_index) as connection,
            connection.cursor() as cursor,
            pytest.raises(ProgrammingError, match="has crashed the engine"),
        ):
            cursor.execute(CRASHING_STATEMENT)
    cluster.execute("INSERT INTO events VALUES (1)")
    assert count_terms(cluster) == term_count + 1

    cluster.kill_process(cluster.get_active_gateway())
    assert "has crashed" in cluster.run_cli("sql", CRASHING_STATEMENT, check=False).stderr
    query = "SELECT (SELECT count(*) FROM pings), (SELECT count(*) FROM events)"
    assert cluster.query(query, cluster.seal()) == [(1, 1)]


def test_crashes_beside_other_writers_blame_only_their_statements(start_cluster):
    """No seal moves the recovery point, so applies that counted as rejections would halt."""
    cluster = start_cluster(mounts=0)
    import_crashing_value(cluster)
    cluster.run_cli("sql", "CREATE TABLE events (id BIGINT); CREATE TABLE counts (total BIGINT)")
    is_done, rows = threading.Event(), pa.table({"id": pa.arange(0, 1000)})

    def run_writer():
        """Returns the number of its appends. Each statement applies the pending ones first."""
        with pagelayer.Writer(cluster.endpoints.flight_uris, cluster.endpoints.token) as writer:
            for append_count in itertools.count(1):
                writer.ingest("events", rows)
                writer.execute("INSERT INTO counts SELECT count(*) FROM events")
                progress[threading.get_ident()] = append_count
                if is_done.is_set():
                    return append_count

    def wait_for_every_writer():
        progress.clear()
        wait_until(
            lambda: len(progress) == len(writers) or any(writer.done() for writer in writers),
            "every writer has written",
        )

    progress, term_count = {}, count_terms(cluster)
    with ThreadPoolExecutor(WRITER_COUNT) as executor:
        writers = [executor.submit(run_writer) for _ in range(WRITER_COUNT)]
        try:
            for index in range(CRASH_COUNT):
                wait_for_every_writer()
                sql = create_crashing_statement(index)
                message = cluster.run_cli("sql", sql, check=False).stderr
                assert "has crashed the engine" in message and "INTERNAL Error" in message
        finally:
            is_done.set()
    row_count = sum(writer.result() for writer in writers) * len(rows)
    assert cluster.execute("SELECT count(*) FROM events") == [(row_count,)]
    assert count_terms(cluster) == term_count + CRASH_COUNT


@pytest.mark.parametrize("has_fills", [False, True])
def test_query_that_is_rewritten_with_the_current_time_is_quarantined(start_cluster, has_fills):
    cluster = start_cluster(*["--query-arg=--reuse-min-rows=1000000000"] * (not has_fills))
    cluster.execute(
        "CREATE TABLE t AS SELECT range AS id, now()::TIMESTAMP AS ts FROM range(1e6::INT)"
    )
    cluster.seal()
    client = QueryClient(cluster)
    sql = """SELECT sum(a.id * b.id % 7) FROM t a JOIN t b ON a.id % 2 = b.id % 2
        WHERE a.ts > now() - INTERVAL 1 DAY"""
    # One crash ends the rewriting, and up to three refuse the client's text.
    crash_counts = [crash_engines_of_query(cluster, client, sql) for _ in range(5)]
    assert (crash_counts[0], crash_counts[-1]) == (1, 0)
    assert "Rewrite" in cluster.read_log("query-0")
    assert "has crashed the engine" in get_error(client, sql)


def test_cursor_that_was_idle_at_a_crash_is_not_quarantined(start_cluster):
    cluster = start_cluster("--query-arg=--spool-limit=1MB")
    cluster.seal()
    client, sql = QueryClient(cluster), "DECLARE extract CURSOR FOR FROM range(100000000)"
    with client.connect_postgres(autocommit=False) as connection:
        connection.execute(sql)
        assert crash_engines_of_query(cluster, client, ENDLESS_QUERY) == 1
        with pytest.raises(psycopg.Error, match="engine"):
            connection.execute("FETCH ALL FROM extract")
    with client.connect_postgres(autocommit=False) as connection:
        connection.execute(sql)
        assert connection.execute("FETCH 1 FROM extract").fetchall() == [(0,)]


@pytest.mark.parametrize("hang_seconds", [0, 3], ids=["at once", "during a watchdog probe"])
def test_query_service_refuses_the_statement_that_ran_at_a_crash(cluster, hang_seconds):
    cluster.seal()
    client = QueryClient(cluster)
    client.send("SELECT 1")
    wait_for_engine_load(cluster, is_busy=False)
    with ThreadPoolExecutor() as executor:
        error = executor.submit(get_error, client, ENDLESS_QUERY)
        wait_for_engine_load(cluster, is_busy=True)
        engines = list_engines(cluster)
        for engine in engines:
            engine.suspend()
        assert wait([error], hang_seconds).not_done
        for engine in engines:
            with contextlib.suppress(psutil.NoSuchProcess):
                engine.send_signal(signal.SIGABRT)
                engine.resume()
        assert error.result().startswith("503")
    cluster.execute("CREATE TABLE events AS SELECT 1 AS id")
    cluster.seal()
    assert "has crashed the engine" in get_error(client, ENDLESS_QUERY)
    assert client.query_value("FROM events") == 1


def test_background_fill_that_crashes_is_refused_on_later_snapshots(start_cluster):
    cluster = start_cluster("--query-arg=--reuse-min-rows=0", "--query-arg=--warm-up-time=0s")
    insert_sql = """INSERT INTO t SELECT DATE '2020-01-01' + (range // 1000)::INT, range
        FROM range(3000000)"""
    cluster.execute("CREATE TABLE t (day DATE, name VARCHAR)", insert_sql)
    cluster.seal()
    sql = "SELECT max(length(replace(repeat(name, 20000), '1', ''))) FROM t WHERE day >= '{}-1-1'"
    with QueryClient(cluster).connect_postgres() as connection:

        def start_fill():
            with pytest.raises(psycopg.errors.QueryCanceled):
                connection.execute(sql.format(2000))
            return get_metric(cluster, "fill_pending_templates")

        def is_fill_refused():
            connection.execute(sql.format(next(future_years)))
            return "has crashed" in connection.execute("SHOW pagelayer.last_query").fetchone()[0]

        future_years = itertools.count(3000)
        connection.execute("SET statement_timeout = '1s'")
        wait_until(start_fill, "the fill is pending")
        connection.execute("RESET statement_timeout")
        while not is_fill_refused():
            for engine in cluster.get_process_tree("query-0")[1:]:
                if measure_cpu_percent(engine, 0.5) > 20:
                    with contextlib.suppress(psutil.NoSuchProcess):
                        engine.send_signal(signal.SIGABRT)
                    cluster.execute(insert_sql)
                    cluster.seal()
    assert 1 <= get_metric(cluster, "engine_failures_total") <= 3


def kill_engines_during_statement(cluster, sql, kill_count):
    """Kills the active engine each time that a new term lists `sql`."""
    statement_ids = set()

    def find_new_id():
        result = cluster.run_cli("statement", "list", "--json", check=False)
        statements = json.loads(result.stdout) if result.returncode == 0 else []
        return {one["id"] for one in statements if one["sql"] == sql} - statement_ids

    for _ in range(kill_count):
        statement_ids |= wait_until(find_new_id, "a new term has the statement")
        for engine in cluster.get_process_tree(cluster.get_active_gateway())[1:]:
            engine.kill()


def test_statement_outlasts_failovers_that_it_cannot_have_caused(start_cluster):
    cluster = start_cluster(mounts=0)
    cluster.execute("CREATE TABLE events (id BIGINT)")
    directories = map(cluster.create_crash_point_directory, cluster.get_process_names("gateway"))
    paths = [directory / "transaction.before_locks.delay_seconds" for directory in directories]
    with (
        pagelayer.Writer(cluster.endpoints.flight_uris, cluster.endpoints.token) as writer,
        ThreadPoolExecutor(1) as executor,
    ):
        sql = "INSERT INTO events FROM range(1) WHERE sleep_ms(2000 + range) IS NULL"
        running_write = executor.submit(writer.execute, sql)
        kill_engines_during_statement(cluster, sql, 4)
        running_write.result()

        for path in paths:
            path.write_text("5")
        sql = "INSERT INTO events FROM range(2)"
        waiting_write = executor.submit(writer.execute, sql)
        kill_engines_during_statement(cluster, sql, MAXIMUM_FAILOVER_COUNT)
        for path in paths:
            path.unlink()
        waiting_write.result()
    assert cluster.execute("SELECT count(*) FROM events") == [(3,)]
