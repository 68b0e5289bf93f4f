"""The long first statement of a transaction, such as a dbt model, leaves the main engine."""

import contextlib
from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
import pytest
from adbc_driver_manager import Error

from harness import wait_until

LONG_QUERIES = "pagelayer_gateway_long_queries_total"
FORKED_SEALS = "pagelayer_gateway_forked_seals_total"
SETUP = """
CREATE TABLE events AS SELECT range AS id FROM range(10);
CREATE TABLE model AS SELECT 0::BIGINT AS row_count;
CREATE TABLE quiet AS SELECT 1 AS value;
CREATE VIEW quiet_view AS FROM quiet;
CREATE MACRO quiet_rows() AS TABLE FROM quiet
"""
SLEEP = "(SELECT count(s) FROM (SELECT sleep_ms(100) AS s FROM range(40)))"
QUERY = f"SELECT count(*) + {SLEEP} AS row_count FROM events"
MODEL = f"CREATE TABLE model_tmp AS ({QUERY})"
SWAP = ["ALTER TABLE model RENAME TO model_backup", "ALTER TABLE model_tmp RENAME TO model"]


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster()
    cluster.run_cli("sql", SETUP)
    cluster.seal()
    return cluster


def get_metric(cluster, name):
    return cluster.sum_metric(name, cluster.get_active_gateway())


def append_row(cluster):
    with cluster.connect_writer() as connection, connection.cursor() as cursor:
        cursor.adbc_ingest("events", pa.table({"id": [100]}), "append")


def run(connection, *statements):
    with connection.cursor() as cursor:
        for sql in statements:
            cursor.execute(sql)
            rows = cursor.fetchall()
    return rows


@contextlib.contextmanager
def start_model(cluster, sql=MODEL, expected_move_count=1):
    """Yields the transaction's connection and the statement's future, once a seal has met it."""
    connection = cluster.connect_writer(autocommit=False)
    move_count = get_metric(cluster, LONG_QUERIES) + expected_move_count

    def is_long():
        statements = cluster.run_cli_json("statement", "list")
        return "sleep_ms" in str(statements)

    try:
        with ThreadPoolExecutor(1) as executor:
            future = executor.submit(run, connection, sql)
            wait_until(is_long, "the statement runs")
            append_row(cluster)

            def seal():
                cluster.seal()
                return future.done() or get_metric(cluster, LONG_QUERIES) >= move_count

            wait_until(seal, "the statement has moved or ended")
            yield connection, future
        assert get_metric(cluster, LONG_QUERIES) == move_count
    finally:
        with contextlib.suppress(Error):
            connection.close()


def test_model_blocks_no_checkpoint_and_is_invisible_until_its_commit(cluster):
    with start_model(cluster) as (connection, future):
        cluster.run_cli("sql", "ALTER TABLE quiet ADD COLUMN note VARCHAR")
        cluster.run_cli("sql", "CREATE VIEW other_model AS SELECT 1")
        cluster.seal()
        assert get_metric(cluster, FORKED_SEALS) == 0
        future.result()
        tables = "SELECT count(*) FROM information_schema.tables WHERE table_name = 'model_tmp'"
        assert (run(connection, tables), cluster.execute(tables)) == ([(1,)], [(0,)])
        assert cluster.query(tables, cluster.seal()) == [(0,)]
        assert run(connection, *SWAP, "FROM model") == [(11,)]
        assert cluster.execute("FROM model") == [(0,)]
        connection.commit()
    gateway = cluster.get_active_gateway()
    cluster.kill_process(gateway)
    cluster.restart_process(gateway)
    assert cluster.query("FROM model", cluster.seal()) == [(11,)]


def test_incremental_model_moves_its_temporary_table(cluster):
    with start_model(cluster, f"CREATE TEMPORARY TABLE changes AS ({QUERY})") as (
        connection,
        future,
    ):
        future.result()
        append_row(cluster)
        run(connection, "DELETE FROM model USING changes WHERE model.row_count < changes.row_count")
        run(connection, "INSERT INTO model FROM changes")
        connection.commit()
    assert cluster.query("FROM model", cluster.seal()) == [(11,)]


def test_rollback_leaves_nothing(cluster):
    with start_model(cluster, f"INSERT INTO model {QUERY}") as (connection, future):
        future.result()
        assert run(connection, "FROM model ORDER BY ALL") == [(0,), (11,)]
        connection.rollback()
    assert cluster.query("FROM model", cluster.seal()) == [(0,)]


@pytest.mark.parametrize(
    ("change", "later_sql"),
    [
        ("INSERT INTO events VALUES (200)", "SELECT count(*) FROM events"),
        ("UPDATE quiet SET value = 2", "INSERT INTO model_tmp FROM quiet_view"),
        ("UPDATE quiet SET value = 2", "FROM query_table('qui' || 'et')"),
        ("CREATE OR REPLACE VIEW quiet_view AS SELECT 2", "FROM quiet_view"),
        ("CREATE OR REPLACE MACRO quiet_rows() AS TABLE SELECT 2", "FROM quiet_rows()"),
        ("INSERT INTO model VALUES (7)", SWAP[0]),
    ],
)
def test_later_statement_never_sees_a_change_during_the_query(cluster, change, later_sql):
    with start_model(cluster) as (connection, future):
        cluster.run_cli("sql", change)
        future.result()
        with pytest.raises(Error, match=r"was (written|replaced)"):
            run(connection, later_sql)
    assert cluster.execute(
        "SELECT count(*) FROM duckdb_tables() WHERE table_name = 'model_tmp'"
    ) == [(0,)]


def test_retry_after_such_a_conflict_stays_in_the_main_engine(cluster):
    with start_model(cluster) as (connection, future):
        future.result()
        assert run(connection, "FROM quiet_view") == [(1,)]
        with pytest.raises(Error, match="stays in the main engine"):
            run(connection, "FROM events")
    with start_model(cluster, expected_move_count=0) as (connection, future):
        future.result()
        assert run(connection, "SELECT count(*) FROM events") == run(connection, "FROM model_tmp")
        connection.commit()


def test_replaced_table_loses_no_append(cluster):
    sql = f"CREATE OR REPLACE TABLE model AS SELECT row_count + 1 + {SLEEP} AS row_count FROM model"
    with start_model(cluster, sql) as (connection, future), ThreadPoolExecutor(1) as executor:
        insert = executor.submit(cluster.run_cli, "sql", "INSERT INTO model VALUES (7)")
        future.result()
        assert not insert.done()
        connection.commit()
        insert.result()
    assert cluster.query("FROM model", cluster.seal()) == [(1,), (7,)]


def test_second_statement_does_not_move(cluster):
    script = f"INSERT INTO quiet SELECT 2; {MODEL}"
    with start_model(cluster, script, expected_move_count=0) as (connection, future):
        future.result()
        connection.commit()
    sql = "SELECT (SELECT sum(value) FROM quiet), count(*) FROM model_tmp"
    assert cluster.query(sql, cluster.seal()) == [(3, 1)]


def test_error_of_the_query_fails_the_transaction_and_frees_its_lock(cluster):
    sql = f"CREATE OR REPLACE TABLE model AS SELECT error('stop ' || row_count)::INT FROM ({QUERY})"
    with start_model(cluster, sql) as (connection, future):
        with pytest.raises(Error, match="stop 11"):
            future.result()
        with pytest.raises(Error):
            connection.commit()
    assert cluster.execute("UPDATE model SET row_count = 5", "FROM model") == [(5,)]


def test_failover_after_the_query_stores_nothing(cluster):
    cluster.arm_crash_point(cluster.get_active_gateway(), "long_statement.after_query", "kill")
    with pytest.raises(Error), start_model(cluster) as (_, future):
        future.result()
    sql = """SELECT (SELECT count(*) FROM events), count(*)
        FROM duckdb_tables() WHERE table_name = 'model_tmp'"""
    assert cluster.query(sql, cluster.seal()) == [(11, 0)]
