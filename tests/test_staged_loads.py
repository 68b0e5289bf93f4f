"""A large load is written to a staging table in short transactions, and appears at once."""

import contextlib
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
import pytest
from adbc_driver_manager import Error
from pagelayer import Writer

from harness import wait_until
from tests.crash_points import find_crash_points
from tests.test_branches import query_latest, start_clone_gateway

ROW_COUNT = 200_000
LOADED = (ROW_COUNT, ROW_COUNT * (ROW_COUNT - 1) // 2)
SUM_LOADED = "SELECT count(*), sum(id) FROM events WHERE id >= 0"
LIST_STAGING_TABLES = "SELECT table_name FROM duckdb_tables() WHERE contains(table_name, 'staging')"
CREATE_EVENTS = """
    CREATE TABLE "Events" (id BIGINT NOT NULL, note VARCHAR COLLATE nocase DEFAULT 'it''s');
    COMMENT ON TABLE events IS 'shipments'; COMMENT ON COLUMN events.id IS 'unique';
    CREATE VIEW recent AS FROM events;
    INSERT INTO events (id) VALUES (-1), (-2)
"""
PARTITION_EVENTS = "ALTER TABLE events SET (partition_max_rows = 1000000)"
SETUPS = {
    "missing": "SELECT 1",
    "plain": CREATE_EVENTS,
    "keyed": CREATE_EVENTS.replace("NOT NULL", "PRIMARY KEY").replace(
        "s');", "s', UNIQUE (note, id));"
    ),
    "partitioned": f"{CREATE_EVENTS}; {PARTITION_EVENTS}",
}
DESCRIBE_EVENTS = """
    SELECT table_name, column_name, data_type, columns.comment, tables.comment,
        regexp_extract(sql, '\\(.*')
    FROM duckdb_columns() columns JOIN duckdb_tables() tables USING (table_name, schema_name)
    WHERE schema_name = 'main' AND table_name ILIKE 'events%' ORDER BY table_name, column_index
"""


@pytest.fixture
def cluster(start_cluster):
    return start_cluster("--gateway-arg=--staging-threshold=8KiB")


def create_rows(batch_count=100, start=0, end=ROW_COUNT):
    """Each batch exceeds the threshold, and so is one step."""
    rows = pa.table({"id": pa.arange(start, end)})
    return pa.Table.from_batches(rows.to_batches((end - start) // batch_count))


def count_staged_loads(cluster):
    return cluster.sum_metric("pagelayer_gateway_staged_loads_total", cluster.get_active_gateway())


def wait_for_cleanup(cluster):
    with cluster.connect_writer() as connection, connection.cursor() as cursor:
        wait_until(lambda: not cursor.execute(LIST_STAGING_TABLES).fetchall(), "none is left")


@contextlib.contextmanager
def run_load(cluster, mode="append"):
    """Yields the future of a load that has written rows, or, on a stalled host, has ended."""
    sql = f"{LIST_STAGING_TABLES} AND estimated_size > 100"
    with ThreadPoolExecutor() as executor, cluster.connect_writer() as connection:
        future = executor.submit(cluster.ingest, "events", create_rows(), mode)
        with connection.cursor() as cursor:
            wait_until(
                lambda: future.done() or cursor.execute(sql).fetchall(), "a step ran", 60, 0.005
            )
        yield future


@contextlib.contextmanager
def block_attach(cluster):
    """Yields the cursor and future of a load that replaces `events`, whose lock is held."""
    cluster.execute(CREATE_EVENTS)
    with (
        cluster.connect_writer() as connection,
        connection.cursor() as cursor,
        ThreadPoolExecutor() as executor,
        cluster.connect_writer(autocommit=False) as blocker,
        blocker.cursor() as blocker_cursor,
    ):
        blocker_cursor.execute("DELETE FROM events WHERE false")
        future = executor.submit(cursor.adbc_ingest, "events", create_rows(4), "replace")
        sql = f"{LIST_STAGING_TABLES} AND estimated_size = {ROW_COUNT}"
        wait_until(lambda: cluster.execute(sql), "all rows are staged")
        try:
            yield cursor, future
        finally:
            with contextlib.suppress(Error):
                blocker.rollback()


@pytest.mark.parametrize(
    ("layout", "mode"),
    [
        ("missing", "create"),
        ("plain", "append"),
        ("keyed", "append"),
        ("partitioned", "create_append"),
        ("partitioned", "replace"),
    ],
)
def test_load_is_atomic_and_blocks_no_checkpoint_beside_upserts(start_cluster, layout, mode):
    cluster = start_cluster(
        "--gateway-arg=--staging-threshold=8KiB",
        "--gateway-arg=--wal-limit=1KiB",
        "--gateway-arg=--engine-reopen-rows=50000",
        seal_interval="100ms",
    )
    cluster.execute(SETUPS[layout], "CREATE TABLE totals (id BIGINT PRIMARY KEY, total BIGINT)")
    cluster.seal()

    def check_rows(run_query):
        try:
            assert run_query(SUM_LOADED)[0] in [(0, None), LOADED]
        except Exception as error:
            if layout != "missing" or "does not exist" not in str(error):
                raise

    # The WAL limit may cancel a slow upsert or query, which the writer retries.
    endpoints = cluster.endpoints
    with Writer(endpoints.flight_uris, endpoints.token) as writer, run_load(cluster, mode) as load:
        while not load.done():
            writer.execute("INSERT OR REPLACE INTO totals VALUES (1, random() * 1000)")
            check_rows(lambda sql: [tuple(writer.query(sql).to_pylist()[0].values())])
            check_rows(cluster.query)
    assert load.result() == ROW_COUNT
    assert count_staged_loads(cluster) == 1
    snapshot_id = cluster.seal()
    old_ids = [-1, -2] if "append" in mode else []
    ids = [row[0] for row in cluster.query("SELECT id FROM events", snapshot_id)]
    assert ids == [*old_ids, *range(ROW_COUNT)]
    assert cluster.query(LIST_STAGING_TABLES, snapshot_id) == []


@pytest.mark.parametrize("layout", ["plain", "keyed", "partitioned"])
def test_append_keeps_the_definition_and_concurrent_rows(cluster, layout):
    cluster.execute(SETUPS[layout])
    definition = cluster.execute(DESCRIBE_EVENTS)
    cluster.ingest("events", pa.table({"id": [-3]}))
    last_id = -3
    with run_load(cluster) as load:
        while not load.done():
            cluster.ingest("events", pa.table({"id": [last_id - 1]}))
            cluster.execute(f"INSERT INTO events (id) SELECT {last_id - 2}")
            last_id -= 2
    assert (load.result(), count_staged_loads(cluster)) == (ROW_COUNT, 1)
    # The next gateway replays the attachment from the WAL.
    cluster.restart_process(cluster.get_active_gateway())
    snapshot_id = cluster.seal()
    ids = cluster.query("SELECT id FROM recent WHERE id < 0", snapshot_id)
    assert [row[0] for row in ids] == list(range(-1, last_id - 1, -1))
    assert cluster.query(f"{SUM_LOADED} AND note = 'IT''S'", snapshot_id) == [LOADED]
    if layout == "partitioned":
        definition += [("Events__pagelayer_partition_2", *row[1:]) for row in definition]
    assert cluster.query(DESCRIBE_EVENTS, snapshot_id) == definition


def test_keys_hold_during_a_staged_load_and_after_its_replay(cluster):
    cluster.execute(SETUPS["keyed"])
    insert_row = "INSERT INTO events (id) VALUES ({})".format
    with pytest.raises(Error, match='Duplicate key "id: -2"'):
        cluster.ingest("events", create_rows(4, start=-2), "append")
    with run_load(cluster) as load, contextlib.suppress(Error):
        cluster.execute(insert_row(7))
    # The insert or the load has failed, whichever committed later.
    expected = (1, 7) if load.exception() else LOADED
    assert cluster.execute(SUM_LOADED) == [expected]

    cluster.execute("DELETE FROM events WHERE id >= 0")
    staged_count = count_staged_loads(cluster)
    with run_load(cluster) as load:
        cluster.execute(insert_row(-3), "UPDATE events SET note = 'new' WHERE id = -1")
    assert (load.result(), count_staged_loads(cluster)) == (ROW_COUNT, staged_count + 1)
    cluster.execute("DELETE FROM events WHERE id = 5", insert_row(5))
    cluster.restart_process(cluster.get_active_gateway())
    for key in [-3, -1, 5, ROW_COUNT - 1]:
        with pytest.raises(Error, match="Duplicate key"):
            cluster.execute(insert_row(key))
    snapshot_id = cluster.seal()
    assert cluster.query("SELECT note FROM events WHERE id = -1", snapshot_id) == [("new",)]
    assert cluster.query(SUM_LOADED, snapshot_id) == [LOADED]


def test_rows_that_arrive_during_a_load_are_copied_in_steps(cluster):
    cluster.execute(CREATE_EVENTS)
    with run_load(cluster) as load:
        cluster.execute("INSERT INTO events (id) FROM range(-3, -400001, -1)")
    assert (load.result(), count_staged_loads(cluster)) == (ROW_COUNT, 1)
    ids = cluster.execute("SELECT id FROM events WHERE id < 0")
    assert [row[0] for row in ids] == list(range(-1, -400_001, -1))
    assert cluster.execute(SUM_LOADED) == [LOADED]


@pytest.mark.parametrize("layout", ["plain", "partitioned"])
def test_load_meets_the_changes_to_its_table(cluster, layout):
    cases = [
        ("DELETE FROM events WHERE id = -1", [(-2, "it's")]),
        ("UPDATE events SET note = 'new' WHERE id = -2", [(-1, "it's"), (-2, "new")]),
        ("ALTER TABLE events DROP note", [(-1,), (-2,)]),
        ("CREATE OR REPLACE TABLE events AS SELECT -5::BIGINT AS id", [(-5,)]),
    ]
    for change, expected_rows in cases:
        cluster.execute("DROP VIEW IF EXISTS recent; DROP TABLE IF EXISTS events", SETUPS[layout])
        with run_load(cluster) as load:
            cluster.execute(change)
        assert load.result() == ROW_COUNT
        assert cluster.execute("FROM events WHERE id < 0") == expected_rows
        # On a stalled host the load may commit before the table is replaced.
        assert cluster.execute(SUM_LOADED)[0] in [LOADED, *[(0, None)] * ("REPLACE" in change)]
    wait_for_cleanup(cluster)


@pytest.mark.parametrize("layout", ["missing", "partitioned"])
def test_ddl_without_an_effect_on_the_table_does_not_restart_a_load(cluster, layout):
    cluster.execute(SETUPS[layout])
    statement = "DROP TABLE IF EXISTS unknown; CREATE SCHEMA other; DROP SCHEMA other CASCADE"
    if layout == "partitioned":
        statement += "; CREATE TABLE IF NOT EXISTS events (id BIGINT)"
    with run_load(cluster, "create_append") as load:
        while not load.done():
            cluster.execute(statement)
    assert (load.result(), count_staged_loads(cluster)) == (ROW_COUNT, 1)
    assert cluster.query(SUM_LOADED, cluster.seal()) == [LOADED]


@pytest.mark.parametrize(
    ("layout", "change"),
    [("missing", CREATE_EVENTS), ("partitioned", "ALTER TABLE events RESET (partition_max_rows)")],
    ids=["created", "unpartitioned"],
)
def test_load_follows_the_rows_of_a_table_that_was_redefined(cluster, layout, change):
    cluster.execute(SETUPS[layout])
    with run_load(cluster, "create_append") as load:
        try:
            cluster.execute(change)
            old_ids = [-1, -2]
        except Error:
            # On a stalled host the load may create the table first.
            if layout != "missing":
                raise
            old_ids = []
    assert load.result() == ROW_COUNT
    ids = [row[0] for row in cluster.execute("SELECT id FROM events")]
    assert ids == [*old_ids, *range(ROW_COUNT)]


def test_load_ends_when_its_schema_is_dropped(cluster):
    cluster.execute("CREATE SCHEMA old; CREATE TABLE old.events (id BIGINT)")
    with (
        cluster.connect_writer() as connection,
        connection.cursor() as cursor,
        ThreadPoolExecutor() as executor,
    ):
        load = executor.submit(
            cursor.adbc_ingest, "events", create_rows(), "append", db_schema_name="old"
        )
        wait_until(lambda: load.done() or cluster.execute(LIST_STAGING_TABLES), "it is staged")
        cluster.execute("DROP SCHEMA old CASCADE")
        assert load.exception() is None or "does not exist" in str(load.exception())
    assert cluster.query("SHOW TABLES", cluster.seal()) == []


@pytest.mark.parametrize("layout", ["plain", "partitioned"])
def test_open_insert_conflicts_with_an_attachment(cluster, layout):
    cluster.execute(SETUPS[layout])
    with cluster.connect_writer(autocommit=False) as connection, connection.cursor() as cursor:
        cursor.execute("INSERT INTO events (id) VALUES (-3)")
        cluster.ingest("events", create_rows(4), "append")
        assert cursor.execute("SELECT count(*) FROM events").fetchall() == [(3,)]
        with pytest.raises(Error, match="a staged load into"):
            connection.commit()
    assert cluster.query("SELECT count(*) FROM events", cluster.seal()) == [(ROW_COUNT + 2,)]


def test_concurrent_loads_and_deferred_loads_are_staged(cluster):
    cluster.execute(SETUPS["partitioned"])
    barrier, part_size = threading.Barrier(4), ROW_COUNT // 8

    def load_two_parts(start):
        with cluster.connect_writer(autocommit=False) as connection, connection.cursor() as cursor:
            for part_start in (start, start + part_size):
                rows = create_rows(4, part_start, part_start + part_size)
                cursor.adbc_ingest("events", rows, "append")
            barrier.wait(60)
            connection.commit()

    with ThreadPoolExecutor(4) as executor:
        list(executor.map(load_two_parts, range(0, ROW_COUNT, 2 * part_size)))
    assert count_staged_loads(cluster) == 4
    assert cluster.query(SUM_LOADED, cluster.seal()) == [LOADED]


def test_table_that_cannot_be_rebuilt_is_loaded_in_one_transaction(cluster):
    setups = [
        "CREATE TABLE events (id BIGINT PRIMARY KEY, parent BIGINT REFERENCES events (id))",
        "CREATE TABLE events (id BIGINT PRIMARY KEY, tags VARCHAR[])",
        "CREATE TABLE events (id BIGINT); CREATE INDEX by_id ON events (id)",
        "CREATE TABLE events (id BIGINT CHECK (events.id >= 0))",
        f"CREATE TABLE events (id BIGINT CHECK (events.id >= 0 OR true)); {PARTITION_EVENTS}",
        "CREATE TABLE events (id BIGINT USING COMPRESSION uncompressed)",
        "CREATE TABLE events (id BIGINT, rowid BIGINT)",
        f"CREATE TABLE events (id BIGINT, loaded_at TIMESTAMP DEFAULT now()); {PARTITION_EVENTS}",
        f"CREATE TABLE events AS SELECT -1 - range AS id FROM range({ROW_COUNT + 1})",
        "CREATE TYPE mood AS ENUM ('calm'); CREATE TABLE events (id BIGINT, mood mood)",
        "CREATE TABLE events (id BIGINT); CREATE TABLE source (id BIGINT); CREATE TRIGGER copy "
        "AFTER INSERT ON source FOR EACH STATEMENT INSERT INTO events VALUES (-1)",
        "CREATE TABLE events (id BIGINT PRIMARY KEY);"
        "CREATE TABLE child (id BIGINT REFERENCES events (id))",
    ]
    for setup in setups:
        cluster.execute("DROP TABLE IF EXISTS source; DROP TABLE IF EXISTS events", setup)
        definition = cluster.execute(DESCRIBE_EVENTS)
        assert cluster.ingest("events", create_rows(4), "append") == ROW_COUNT
        assert cluster.execute(SUM_LOADED) == [LOADED]
        assert (cluster.execute(DESCRIBE_EVENTS), count_staged_loads(cluster)) == (definition, 0)
    wait_for_cleanup(cluster)


def test_load_into_a_larger_table_is_staged_after_the_wal_limit_cancels_it(start_cluster):
    cluster = start_cluster(
        "--gateway-arg=--staging-threshold=8KiB", "--gateway-arg=--wal-limit=1KiB"
    )
    cluster.execute("CREATE TABLE totals AS SELECT 0 AS total")

    def run_cancelled_load():
        """A load that reaches its commit too late is not cancelled, and must give the same rows."""
        cluster.execute(f"CREATE OR REPLACE TABLE events (id) AS FROM range({-2 * ROW_COUNT}, 0)")
        directory = cluster.create_crash_point_directory(cluster.get_active_gateway())
        delay_path = directory / "transaction.before_locks.delay_seconds"
        with ThreadPoolExecutor() as executor:
            delay_path.write_text("60")
            load = executor.submit(cluster.ingest, "events", create_rows(4), "append")
            time.sleep(1)
            delay_path.unlink()
            cluster.execute("UPDATE totals SET total = total + 1")
            cluster.ingest("ticks", pa.table({"id": range(500)}))
            cluster.seal()
        assert load.result() == ROW_COUNT
        ids = [row[0] for row in cluster.query("SELECT id FROM events", cluster.seal())]
        assert ids == list(range(-2 * ROW_COUNT, ROW_COUNT))
        return count_staged_loads(cluster)

    wait_until(run_cancelled_load, "a cancelled load is staged", 120)


def test_failed_load_names_its_table_and_leaves_nothing(cluster):
    cluster.execute(CREATE_EVENTS)
    texts = create_rows(4).cast(pa.schema({"id": pa.string()}))
    cases = [
        ("events", "append", None, r"NOT NULL constraint failed: events\.id"),
        ("events", "append", "twelve", r"(?s)id.*twelve|twelve.*id"),
        ("events", "create", "1", "already exists"),
        ("recent", "create", "1", "already exists"),
        ("x__pagelayer", "create", "1", "protected"),
    ]
    for table_name, mode, last_value, message in cases:
        rows = pa.concat_tables([texts, pa.table({"id": [last_value]}, texts.schema)])
        with pytest.raises(Error, match=message) as error:
            cluster.ingest(table_name, rows, mode)
        assert "staging" not in str(error.value)
    wait_for_cleanup(cluster)
    assert cluster.query("SELECT id FROM events", cluster.seal()) == [(-1,), (-2,)]


def test_staging_table_is_hidden_protected_and_dropped_after_cancellation(cluster):
    with block_attach(cluster) as (cursor, load):
        [(name,)] = cluster.execute(LIST_STAGING_TABLES)
        with cluster.connect_writer() as connection:
            assert name not in str(connection.adbc_get_objects().read_all().to_pylist())
        assert "staging" not in cluster.run_cli("table", "list").stdout
        for statement in ["DROP TABLE {}", "DELETE FROM {}", "ALTER TABLE {} RENAME TO visible"]:
            with pytest.raises(Error, match="protected"):
                cluster.execute(statement.format(name))
        with pytest.raises(Error, match="protected"):
            cluster.ingest(name, pa.table({"id": [1]}))
        cursor.adbc_cancel()
        assert isinstance(load.exception(), Error)
        wait_for_cleanup(cluster)
    snapshot_id = cluster.seal()
    assert cluster.query("SELECT id FROM events", snapshot_id) == [(-1,), (-2,)]
    assert cluster.query(LIST_STAGING_TABLES, snapshot_id) == []


def test_clone_and_restore_drop_the_staging_table(cluster):
    with block_attach(cluster) as (_, load):
        snapshot_id = cluster.seal()
    assert load.result() == ROW_COUNT
    assert len(cluster.query(LIST_STAGING_TABLES, snapshot_id)) == 1
    cluster.run_cli("clone", snapshot_id, "branch")
    cluster.run_cli("restore", snapshot_id)
    for endpoints in [cluster.endpoints, start_clone_gateway(cluster, "branch")]:

        def is_clean(endpoints=endpoints):
            cluster.run_cli("--database", endpoints.database, "seal")
            return not query_latest(endpoints, LIST_STAGING_TABLES)

        wait_until(is_clean, f"database {endpoints.database} has no staging table")
        assert query_latest(endpoints, "SELECT id FROM events") == [(-1,), (-2,)]


@pytest.mark.parametrize("layout", ["missing", "plain", "keyed", "partitioned"])
def test_retry_after_a_crash_applies_once(cluster, layout):
    endpoints = cluster.endpoints
    with Writer(endpoints.flight_uris, endpoints.token) as writer:
        for crash_point in [*find_crash_points("staging"), "statement.before_commit_record"]:
            writer.execute(
                f"DROP VIEW IF EXISTS recent; DROP TABLE IF EXISTS events; {SETUPS[layout]}"
            )
            gateway = cluster.get_active_gateway()
            cluster.arm_crash_point(gateway, crash_point, "kill")
            writer.ingest("events", create_rows(4), "create_append")
            cluster.wait_for_process_state(gateway, "exited")
            cluster.restart_process(gateway)
            wait_for_cleanup(cluster)
            snapshot_id = cluster.seal()
            assert cluster.query(SUM_LOADED, snapshot_id) == [LOADED], crash_point
            old_rows = [] if layout == "missing" else [(-1,), (-2,)]
            assert cluster.query("SELECT id FROM events WHERE id < 0", snapshot_id) == old_rows


@pytest.mark.parametrize(
    ("layout", "statement", "staged_count"),
    [
        ("missing", 'CREATE TABLE IF NOT EXISTS "Events" (id) AS {}', 1),
        ("missing", "CREATE TABLE events (id) AS {} WITH DATA", 0),
        ("partitioned", "CREATE OR REPLACE TABLE events (id) AS {} WHERE EXISTS (FROM events)", 1),
        ("plain", "WITH source AS ({}) INSERT INTO events (id) FROM source; -- end", 1),
        ("partitioned", "INSERT INTO main.events BY NAME SELECT value AS id FROM ({})", 1),
    ],
)
def test_result_of_a_long_query_is_staged(cluster, layout, statement, staged_count):
    cluster.execute(SETUPS[layout])
    query = f"SELECT range + (SELECT count(sleep_ms(3000))) AS value FROM range({ROW_COUNT})"
    with ThreadPoolExecutor() as executor:
        future = executor.submit(cluster.execute, statement.format(query))
        while not future.done():
            cluster.ingest("ticks", pa.table({"id": [0]}))
            cluster.seal()
    future.result()
    moved_count = cluster.sum_metric(
        "pagelayer_gateway_long_queries_total", cluster.get_active_gateway()
    )
    assert (moved_count, count_staged_loads(cluster)) == (1, staged_count)
    snapshot_id = cluster.seal()
    ids = [row[0] for row in cluster.query("SELECT id FROM events", snapshot_id)]
    assert ids == [-1, -2] * ("INSERT" in statement) + list(range(ROW_COUNT))
