"""What a gateway has acknowledged is what its successor holds (I13), in commit order (I15)."""

import concurrent.futures
import threading

import adbc_driver_manager
import pyarrow as pa
import pytest
from pagelayer.writer import close_cursor

CHECKPOINT_METRIC = "pagelayer_gateway_checkpointed_commits_total"


def fail_over(cluster):
    name = cluster.get_active_gateway()
    cluster.kill_process(name)
    cluster.seal()
    cluster.restart_process(name)


def run(connection, sql):
    with connection.cursor() as cursor:
        cursor.execute(sql)
        return cursor.fetchall()


def count_checkpointed_commits(cluster, *statements):
    name = cluster.get_active_gateway()
    before = cluster.sum_metric(CHECKPOINT_METRIC, name)
    cluster.execute(*statements)
    return cluster.sum_metric(CHECKPOINT_METRIC, name) - before


def test_failover_evaluates_no_definition_again(cluster):
    cluster.execute(
        "CREATE TYPE size AS ENUM ('small', 'large')",
        "CREATE TABLE crates AS SELECT 'small' AS size, TIMESTAMP '2027-03-01' AS seen, 2 AS mass",
    )
    cluster.seal()
    query = "SELECT size::VARCHAR, epoch(seen), mass, label::VARCHAR FROM crates"
    expected = cluster.execute(
        "SET TimeZone = 'Asia/Tokyo'",
        "SET VARIABLE factor = 1000",
        "ALTER TABLE crates ALTER size TYPE size USING size::size",
        "ALTER TABLE crates ALTER seen TYPE TIMESTAMPTZ",
        "ALTER TABLE crates ALTER mass TYPE BIGINT USING mass * getvariable('factor')",
        "ALTER TABLE crates ADD COLUMN IF NOT EXISTS label UUID DEFAULT uuid()",
        query,
    )
    fail_over(cluster)
    assert cluster.query(query) == expected


def test_commit_that_was_not_checkpointed_is_lost_whole(cluster):
    cluster.execute(
        "CREATE TYPE size AS ENUM ('small'); CREATE TABLE crates AS SELECT 'small' AS size"
    )
    name = cluster.get_active_gateway()
    cluster.arm_crash_point(name, "checkpointed_commit.before_checkpoint", "kill")
    with cluster.connect_writer() as connection:
        cursor = connection.cursor()
        with pytest.raises(adbc_driver_manager.Error):
            cursor.execute("ALTER TABLE crates ALTER size TYPE size USING size::size")
        close_cursor(cursor)
    cluster.seal()
    assert cluster.query("SELECT typeof(size) FROM crates") == [("VARCHAR",)]


def test_only_unlisted_changes_take_a_checkpoint(cluster):
    unlisted = [
        "CREATE SEQUENCE IF NOT EXISTS ids",
        "CREATE TABLE IF NOT EXISTS keyed (id INT PRIMARY KEY DEFAULT nextval('ids'), note TEXT)",
        "CREATE TABLE indexed (id INT, note TEXT, mass INT); CREATE INDEX by_id ON indexed (id)",
        "UPDATE indexed SET note = 'x'",
        "CREATE TABLE terms (length INTERVAL); UPDATE terms SET length = '30 days'",
        "ALTER TABLE terms ADD COLUMN extra BIGINT",
        "ALTER TABLE terms DROP COLUMN extra",
        "CREATE VIEW aliased (a) AS SELECT 1; COMMENT ON COLUMN aliased.a IS 'a'",
        "CREATE VIEW IF NOT EXISTS aliased AS SELECT 1 AS a; COMMENT ON COLUMN aliased.a IS 'b'",
    ]
    assert count_checkpointed_commits(cluster, *unlisted) == len(unlisted)
    listed = [
        *unlisted[:2],
        "DROP SEQUENCE IF EXISTS missing",
        "INSERT INTO keyed (note) VALUES ('a')",
        "INSERT OR REPLACE INTO keyed VALUES (1, 'b')",
        "UPDATE indexed SET mass = 1",
        "CREATE SCHEMA IF NOT EXISTS marts",
        "CREATE TABLE marts.model__tmp AS FROM keyed",
        "DROP TABLE IF EXISTS marts.model CASCADE; ALTER TABLE marts.model__tmp RENAME TO model",
        "ALTER TABLE marts.model RENAME note TO extra",
        "COMMENT ON TABLE marts.model IS 'a model'",
        "CREATE OR REPLACE VIEW marts.report AS FROM marts.model",
        *["CREATE OR REPLACE MACRO marts.list_rows() AS TABLE FROM keyed"] * 2,
        "CREATE VIEW staged AS SELECT 1 AS a, 2 AS b; ALTER VIEW staged RENAME TO Documented;"
        "COMMENT ON VIEW documented IS 'v'; DESCRIBE documented;"
        "COMMENT ON COLUMN documented.A IS 'a'; COMMENT ON COLUMN documented.b IS 'b'",
    ]
    assert count_checkpointed_commits(cluster, *listed) == 0


@pytest.mark.parametrize(
    ("storage_version", "definition"),
    [
        ("v2.0.0", "(id INT, note TEXT); CREATE INDEX by_id ON notes (id)"),
        ("v2.0.0", "(id INT PRIMARY KEY, note TEXT)"),
        ("v1.5.0", "(id INT PRIMARY KEY, note TEXT)"),
    ],
)
def test_update_from_null_survives_a_failover(start_cluster, storage_version, definition):
    cluster = start_cluster(f"--gateway-arg=--storage-version={storage_version}")
    cluster.execute(f"CREATE TABLE notes {definition}")
    cluster.execute("INSERT INTO notes VALUES (1, 'a'), (2, 'b'), (3, NULL)")
    cluster.seal()
    cluster.execute("INSERT INTO notes SELECT 4, 'c'", "UPDATE notes SET note = 'x'")
    fail_over(cluster)
    assert cluster.query("SELECT DISTINCT note FROM notes") == [("x",)]


# DuckDB serializes no plan for a PIVOT without an IN list.
@pytest.mark.parametrize("condition", ["true", "EXISTS (PIVOT (SELECT 1 AS id) ON id)"])
@pytest.mark.parametrize(("duckdb_type", "template"), [("span", "{}"), ("terms", "row({})")])
def test_update_to_an_equal_interval_survives_a_failover(cluster, duckdb_type, template, condition):
    old, other, new = (template.format(f"'{text}'") for text in ["1 month", "1 day", "30 days"])
    cluster.execute(
        "CREATE TYPE span AS INTERVAL; CREATE TYPE terms AS STRUCT(length INTERVAL)",
        f"CREATE TABLE loans (value {duckdb_type}); INSERT INTO loans VALUES ({old})",
    )
    cluster.seal()
    query = "SELECT contains(value::VARCHAR, '30 days') FROM loans"
    # DuckDB stores an equal value only after another update of its vector, which a replay lacks.
    cluster.execute(f"BEGIN; UPDATE loans SET value = {other}; ROLLBACK")
    assert cluster.execute(f"UPDATE loans SET value = {new} WHERE {condition}", query) == [(True,)]
    fail_over(cluster)
    assert cluster.query(query) == [(True,)]


def test_unlisted_change_names_its_blocker_and_delays_no_other_table(cluster):
    cluster.execute("CREATE TABLE held (id INT); CREATE TABLE other (id INT PRIMARY KEY)")
    with (
        cluster.connect_writer(autocommit=False) as blocker,
        cluster.connect_writer() as writer,
        concurrent.futures.ThreadPoolExecutor() as executor,
    ):
        run(blocker, "SELECT count(*) FROM held")
        change = executor.submit(cluster.execute, "CREATE SEQUENCE ids")
        write_count = 0
        while not change.done():
            write_count += 1
            run(writer, f"INSERT INTO other SELECT {write_count}")
        with pytest.raises(adbc_driver_manager.Error, match=r"count\(\*\) FROM held.*Aborted"):
            change.result()
        assert write_count > 1
        blocker.rollback()
    cluster.execute("CREATE SEQUENCE ids")


def test_concurrent_unlisted_changes_all_commit(cluster):
    statements = [f"CREATE MACRO add_{index}(x) AS x + {index}" for index in range(12)]
    with concurrent.futures.ThreadPoolExecutor(len(statements)) as executor:
        list(executor.map(cluster.execute, statements))
    fail_over(cluster)
    assert cluster.query(f"SELECT {' + '.join(f'add_{i}(0)' for i in range(12))}") == [(66,)]


def test_sequence_repeats_no_value_of_a_rolled_back_transaction(cluster):
    cluster.execute("CREATE SEQUENCE tickets")
    with cluster.connect_writer(autocommit=False) as connection:
        values = [run(connection, "SELECT nextval('tickets')") for _ in range(2)]
        connection.rollback()
    assert values == [[(1,)], [(2,)]]
    fail_over(cluster)
    assert cluster.execute("SELECT nextval('tickets')") == [(3,)]


def test_failed_script_fails_its_transaction(shared_cluster, table_name):
    shared_cluster.execute(f"CREATE TABLE {table_name} (id INT)")
    with shared_cluster.connect_writer(autocommit=False) as connection:
        with pytest.raises(adbc_driver_manager.Error, match="absent"):
            run(connection, f"INSERT INTO {table_name} VALUES (1); DELETE FROM absent")
        with pytest.raises(adbc_driver_manager.Error, match="has failed"):
            connection.commit()
    assert shared_cluster.execute(f"FROM {table_name}") == []


def test_retried_script_starts_with_its_original_settings(cluster):
    cluster.execute(
        "CREATE SCHEMA other; CREATE TABLE log (id INT); CREATE TABLE other.log (id INT)",
        "CREATE TABLE busy (id INT)",
    )
    is_stopped = threading.Event()

    def append_rows():
        with cluster.connect_writer() as connection, connection.cursor() as cursor:
            while not is_stopped.is_set():
                cursor.adbc_ingest("busy", pa.table({"id": [1]}), mode="append")

    script = """SET VARIABLE step = getvariable('step') + 1;
        INSERT INTO log SELECT getvariable('step'); USE other; DELETE FROM main.busy"""
    name, script_count = cluster.get_active_gateway(), 0
    with concurrent.futures.ThreadPoolExecutor() as executor:
        appends = executor.submit(append_rows)
        try:
            while not cluster.sum_metric("pagelayer_gateway_conflict_retries_total", name):
                cluster.execute("SET VARIABLE step = 0", script)
                script_count += 1
        finally:
            is_stopped.set()
        appends.result()
    assert cluster.execute("FROM main.log") == [(1,)] * script_count


def test_ingest_and_its_trigger_follow_earlier_appends(cluster):
    cluster.execute(
        "CREATE TABLE log (id INT); CREATE TABLE source (id INT); CREATE TABLE other (id INT)",
        "CREATE TRIGGER copy_row AFTER INSERT ON source FOR EACH STATEMENT"
        " INSERT INTO log SELECT max(id) + 1 FROM log",
    )
    cluster.ingest("log", pa.table({"id": [1]}))
    cluster.ingest("source", pa.table({"id": [0]}))
    cluster.ingest("log", pa.table({"id": [3]}))
    with cluster.connect_writer(autocommit=False) as connection, connection.cursor() as cursor:
        cursor.adbc_ingest("other", pa.table({"id": [0]}), mode="append")
        cursor.adbc_ingest("log", pa.table({"id": [4]}), mode="append")
        connection.commit()
    cluster.seal()
    assert cluster.query("FROM log") == [(1,), (2,), (3,), (4,)]
