"""A seal moves a long SELECT, CREATE TABLE AS or INSERT ... SELECT to a second engine."""

import contextlib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import duckdb
import psutil
import pyarrow as pa
import pytest
from adbc_driver_manager import Error

from harness import wait_until

DELAY = "(SELECT count(sleep_ms(4000)) AS zero)"
SELECT_DELAY_MS = 15_000
LOWEST_PRIORITY = 19


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(seal_interval="500ms", retention="1s", gateway_arg="--wal-limit=1KiB")
    cluster.execute(
        "CREATE TABLE events (id BIGINT); CREATE TABLE ticks (id BIGINT); "
        "CREATE TABLE totals (id BIGINT PRIMARY KEY, total BIGINT); "
        "INSERT INTO totals VALUES (1, 0)"
    )
    append_row(cluster, "events", 1)
    return cluster


def append_row(cluster, table_name, value):
    cluster.ingest(table_name, pa.table({"id": [value]}), "append")


def find_second_engine(cluster, gateway):
    for process in cluster.get_process_tree(gateway)[1:]:
        with contextlib.suppress(psutil.NoSuchProcess):
            if process.nice() == LOWEST_PRIORITY:
                return process
    return None


@contextlib.contextmanager
def pause_in_second_engine(cluster, statement):
    """Yields the future of `statement` (SQL or a function), and its query's stopped process."""
    gateway = cluster.get_active_gateway()

    def write_and_find_engine():
        append_row(cluster, "ticks", 0)
        assert not future.done(), future.result()
        return find_second_engine(cluster, gateway)

    with ThreadPoolExecutor() as executor:
        call = [statement] if callable(statement) else [cluster.execute, statement]
        future = executor.submit(*call)
        engine = wait_until(write_and_find_engine, "the query runs in a second engine")
        engine.suspend()
        try:
            yield future, engine
        finally:
            with contextlib.suppress(psutil.NoSuchProcess):
                engine.resume()
    directory = Path(cluster.get_process(gateway)["data_dir"], "spill", "queries")
    wait_until(lambda: not list(directory.glob("long_query*")), "the result is removed")


def wait_until_blocked(cluster, future):
    """Also returns once the statement of `future` has ended."""

    def is_blocked():
        return any(entry["blocked_by"] for entry in cluster.run_cli_json("statement", "list"))

    wait_until(lambda: future.done() or is_blocked(), "the statement waits for a lock")


def test_long_query_blocks_no_checkpoint_and_keeps_its_snapshot(cluster):
    cluster.execute(
        "CREATE TYPE mood AS ENUM ('calm', 'busy'); CREATE VIEW source AS FROM freight.main.events"
    )
    statement = (
        "CREATE TABLE copy (id, mood, price, nested) AS "
        f"SELECT id, 'busy'::mood, 1.5::DECIMAL(9, 3), {{'a': [2::HUGEINT]}} "
        f"FROM source, {DELAY} WHERE zero = 0 -- end"
    )
    with pause_in_second_engine(cluster, statement) as (future, _):
        for index in range(3):
            append_row(cluster, "events", 2)
            cluster.execute(f"UPDATE totals SET total = {index}", "DELETE FROM events WHERE id = 1")
            path = cluster.endpoints.get_database_path(cluster.seal())
            assert not path.with_name(f"{path.name}.wal").exists()
    future.result()
    snapshot_id = cluster.seal()
    assert cluster.query(
        "SELECT *, typeof(mood), typeof(price), typeof(nested) FROM copy", snapshot_id
    ) == [
        (1, "busy", 1.5, {"a": [2]}, "ENUM('calm', 'busy')", "DECIMAL(9,3)", "STRUCT(a HUGEINT[])")
    ]
    assert cluster.execute("SHOW DATABASES") == [("freight",)]


@pytest.mark.parametrize(
    "statement",
    [
        f"INSERT INTO totals (total, id) SELECT 5 + zero, id FROM events JOIN {DELAY} ON true "
        "ON CONFLICT (id) DO UPDATE SET total = total + excluded.total RETURNING total",
        f"WITH delay AS {DELAY} INSERT OR REPLACE INTO totals BY NAME "
        "(SELECT 15 + zero AS total, id FROM events, delay) RETURNING total;",
    ],
)
def test_long_upsert_meets_the_rows_of_its_commit(cluster, statement):
    cluster.execute("UPDATE totals SET total = 10")
    with (
        ThreadPoolExecutor() as executor,
        pause_in_second_engine(cluster, statement) as (future, _),
    ):
        update = executor.submit(cluster.execute, "UPDATE totals SET total = total * 2")
        wait_until_blocked(cluster, update)
    assert future.result() == [(15,)]
    update.result()
    assert cluster.query("FROM totals", cluster.seal()) == [(1, 30)]


def test_stored_result_is_not_listed_in_the_catalog(cluster):
    listing = "SELECT DISTINCT table_catalog FROM information_schema.tables"
    cluster.execute("CREATE TABLE catalogs (name VARCHAR)")
    statement = f"INSERT INTO catalogs {listing}, {DELAY} WHERE zero = 0"

    def is_waiting():
        return any(entry["blocked_by"] for entry in cluster.run_cli_json("statement", "list"))

    with cluster.connect_writer(False) as blocker, blocker.cursor() as cursor:
        with pause_in_second_engine(cluster, statement) as (future, engine):
            cursor.execute("DELETE FROM catalogs")
            engine.resume()
            wait_until(is_waiting, "the result is attached, and its insert waits for the lock")
            assert cluster.execute(listing) == [("freight",)]
            blocker.rollback()
        future.result()
    assert cluster.execute("FROM catalogs") == [("freight",)]


def test_long_rebuild_holds_the_appends_to_its_table(cluster):
    statement = (
        f"CREATE OR REPLACE TABLE events AS SELECT id * 10 + zero AS id FROM events, {DELAY}"
    )
    with (
        ThreadPoolExecutor() as executor,
        pause_in_second_engine(cluster, statement) as (future, _),
    ):
        append = executor.submit(append_row, cluster, "events", 2)
        for _ in range(3):
            append_row(cluster, "ticks", 0)
            cluster.seal()
        assert not append.done()
    future.result()
    append.result()
    assert cluster.query("FROM events ORDER BY id", cluster.seal()) == [(2,), (10,)]


def test_long_insert_conflicts_with_a_change_of_its_table(cluster):
    cluster.execute("CREATE TABLE copy (id BIGINT)")
    with pause_in_second_engine(
        cluster, f"INSERT INTO copy SELECT id + zero FROM events, {DELAY}"
    ) as (future, _):
        cluster.execute("ALTER TABLE copy RENAME id TO weight")
        cluster.seal()
    with pytest.raises(Error, match="altered, replaced or dropped while the query ran"):
        future.result()
    assert cluster.execute("FROM copy") == []


def test_killed_second_engine_fails_only_its_statement(cluster):
    with pause_in_second_engine(cluster, f"CREATE TABLE copy AS FROM {DELAY}") as (future, engine):
        engine.kill()
    with pytest.raises(Error, match="the engine of a long query failed"):
        future.result()
    cluster.execute("CREATE TABLE copy AS FROM events")
    assert (
        cluster.sum_metric("pagelayer_gateway_terms_total", *cluster.get_process_names("gateway"))
        == 1
    )


@pytest.mark.parametrize(
    "statement",
    [
        "INSERT INTO events SELECT 2",
        "INSERT INTO ticks VALUES (1); " * 20 + "INSERT INTO events VALUES (2)",
        "INSERT INTO ticks VALUES (1); DELETE FROM events; INSERT INTO events VALUES (1), (2)",
    ],
)
def test_write_that_waits_for_a_long_query_has_no_open_transaction(start_cluster, statement):
    cluster = start_cluster(seal_interval="500ms")
    cluster.execute("CREATE TABLE events AS SELECT 1::BIGINT AS id; CREATE TABLE ticks (id BIGINT)")
    rebuild = f"CREATE OR REPLACE TABLE events AS SELECT id FROM events, {DELAY} WHERE zero = 0"

    def is_waiting():
        entries = cluster.run_cli_json("statement", "list")
        return any(entry["sql"].startswith("INSERT") and entry["blocked_by"] for entry in entries)

    with ThreadPoolExecutor() as executor:
        with pause_in_second_engine(cluster, rebuild) as (rebuild_future, _):
            future = executor.submit(cluster.execute, statement)
            wait_until(is_waiting, "the write waits for the rebuild's lock")
            # This commits only while no other transaction is open.
            cluster.execute("CREATE SEQUENCE numbers")
            assert not future.done()
        rebuild_future.result()
        future.result()
    assert cluster.execute("FROM events") == [(1,), (2,)]


def test_long_select_moves_with_its_parameters_and_result_types(cluster):
    sql = (
        "SELECT id, id + $1 AS id, NULL AS nothing, 'a'::ENUM('a') AS kind, range AS position "
        "FROM events, range(1000000), (SELECT count(sleep_ms($2)) AS zero) "
        "WHERE zero = 0 ORDER BY position DESC"
    )

    def fetch_table(delay_ms):
        with cluster.connect_writer() as connection, connection.cursor() as cursor:
            cursor.execute(sql, (5, delay_ms))
            return cursor.fetch_arrow_table()

    expected = fetch_table(0)
    with pause_in_second_engine(cluster, lambda: fetch_table(SELECT_DELAY_MS)) as (future, _):
        append_row(cluster, "events", 2)
        # The WAL limit would cancel a transaction that blocks this checkpoint.
        cluster.execute("UPDATE totals SET total = 1")
        cluster.seal()
    assert future.result().equals(expected)


def test_killed_second_engine_fails_only_its_select(cluster):
    statement = f"SELECT sleep_ms({SELECT_DELAY_MS}) FROM events"
    with pause_in_second_engine(cluster, statement) as (future, engine):
        engine.kill()
    with pytest.raises(Error, match="the engine of a long query failed"):
        future.result()
    gateways = cluster.get_process_names("gateway")
    assert cluster.sum_metric("pagelayer_gateway_terms_total", *gateways) == 1


def test_streamed_select_is_not_restarted(start_cluster):
    cluster = start_cluster(seal_interval="500ms")
    with cluster.connect_writer() as connection, connection.cursor() as cursor:
        cursor.execute("SELECT range, repeat('x', 100) FROM range(15000000)")
        reader = cursor.fetch_record_batch()

        def seal_and_get_age():
            cluster.ingest("ticks", pa.table({"id": [0]}), "create_append")
            [statement] = cluster.run_cli_json("statement", "list")
            cluster.seal()
            return statement["age_seconds"]

        wait_until(lambda: seal_and_get_age() > SELECT_DELAY_MS / 1000, "a seal meets the query")
        assert sum(batch.num_rows for batch in reader) == 15_000_000


def test_long_query_after_an_import_keeps_the_sign_of_a_zero(start_cluster, tmp_path):
    """The imported snapshot has a WAL, whose update a read-only engine would skip."""
    cluster, path = start_cluster(seal_interval="500ms"), tmp_path / "zeros.duckdb"
    with duckdb.connect(path) as source:
        source.execute("CREATE TABLE numbers AS SELECT 0.0::DOUBLE AS x; CHECKPOINT")
        source.execute("PRAGMA disable_checkpoint_on_shutdown; BEGIN; UPDATE numbers SET x = 5")
        source.execute("UPDATE numbers SET x = '-0.0'::DOUBLE; COMMIT")
    for gateway in cluster.get_process_names("gateway"):
        directory = cluster.create_crash_point_directory(gateway)
        (directory / "seal.before_commit.delay_seconds").write_text("6")
    cluster.run_cli("import", path)
    query = "SELECT x::VARCHAR AS text FROM numbers"
    assert cluster.execute(query) == [("-0.0",)]
    with ThreadPoolExecutor() as executor:
        future = executor.submit(
            cluster.execute, f"CREATE TABLE copy AS {query}, {DELAY} WHERE zero = 0"
        )
        wait_until(lambda: cluster.run_cli_json("statement", "list"), "the statement runs")
        # Its checkpoint moves the query before the first seal has committed.
        cluster.execute("CREATE SEQUENCE ids")
        future.result()
    gateway = cluster.get_active_gateway()
    assert cluster.sum_metric("pagelayer_gateway_long_queries_total", gateway) == 1
    assert cluster.execute("FROM copy") == [("-0.0",)]


def test_long_query_above_the_memory_ceiling_fails_alone(start_cluster):
    cluster = start_cluster(
        "--gateway-arg=--engine-memory-limit=256MB",
        "--gateway-arg=--engine-threads=1",
        seal_interval="500ms",
    )
    cluster.execute("CREATE TABLE sizes (size_bytes BIGINT); CREATE TABLE ticks (id BIGINT)")
    statement = f"INSERT INTO sizes SELECT len(repeat('x', 3000000000 + zero)) FROM {DELAY}"
    with pause_in_second_engine(cluster, statement) as (future, _):
        pass
    with pytest.raises(Error, match="Out of Memory"):
        future.result()
    assert cluster.execute("FROM sizes") == []
