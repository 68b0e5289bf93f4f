"""SQL through the gateway: ordering against appends, transactions, sessions and retries."""

import contextlib
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
import pytest
from adbc_driver_manager import Error

KEY_OPTION = "adbc.flight.sql.rpc.call_header.idempotency-key"


def create_rows(*values):
    return pa.table({"id": pa.array(values, pa.int64())})


@pytest.fixture
def connect(shared_cluster):
    """A function that returns a cursor on a new connection."""
    with contextlib.ExitStack() as stack:

        def create_cursor(autocommit=True, options=None):
            connection = stack.enter_context(shared_cluster.connect_writer(autocommit, options))
            return stack.enter_context(connection.cursor())

        yield create_cursor


@pytest.fixture
def table(shared_cluster, table_name):
    """An empty table on the append path."""
    shared_cluster.execute(f"CREATE TABLE {table_name} (id BIGINT)")
    return table_name


def read_ids(cursor, table):
    cursor.execute(f"SELECT id FROM {table} ORDER BY id")
    return [row[0] for row in cursor.fetchall()]


def test_statements_see_acknowledged_appends(shared_cluster, connect, table):
    cursor = connect()
    cursor.execute(f"CREATE VIEW {table}_view AS FROM {table}")
    cursor.adbc_ingest(table, create_rows(1, 2), "append")
    assert read_ids(cursor, f"{table}_view") == [1, 2]
    cursor.adbc_ingest(table, create_rows(3), "append")
    cursor.execute(f"UPDATE {table} SET id = id * 10")
    cursor.adbc_ingest(table, create_rows(4), "append")
    cursor.execute(f"DELETE FROM {table} WHERE id IN (4, 10)")
    cursor.adbc_ingest(table, create_rows(5), "append")
    assert shared_cluster.query(f"FROM {table}", shared_cluster.seal()) == [(20,), (30,), (5,)]


def test_appends_follow_definition_changes(shared_cluster, connect, table):
    cursor = connect()
    cursor.adbc_ingest(table, create_rows(1), "append")
    cursor.execute(f"ALTER TABLE {table} ADD COLUMN label VARCHAR DEFAULT 'new'")
    cursor.adbc_ingest(table, create_rows(2), "append")
    cursor.execute(f"ALTER TABLE {table} RENAME TO {table}_renamed")
    with pytest.raises(Error, match="does not exist"):
        cursor.adbc_ingest(table, create_rows(3), "append")
    cursor.adbc_ingest(f"{table}_renamed", create_rows(3), "append")
    cursor.execute(f"CREATE UNIQUE INDEX {table}_index ON {table}_renamed (id)")
    with pytest.raises(Error, match=r"(?i)duplicate key"):
        cursor.adbc_ingest(f"{table}_renamed", create_rows(4, 3), "append")
    rows = shared_cluster.query(f"FROM {table}_renamed", shared_cluster.seal())
    assert rows == [(1, "new"), (2, "new"), (3, "new")]


def test_dropping_a_schema_ends_its_appends(shared_cluster, connect, table_name):
    cursor = connect()
    cursor.execute(f"CREATE SCHEMA {table_name}; CREATE TABLE {table_name}.t (id BIGINT)")
    cursor.adbc_ingest("t", create_rows(1), "append", db_schema_name=table_name)
    cursor.execute(f"DROP SCHEMA {table_name} CASCADE")
    with pytest.raises(Error, match="does not exist"):
        cursor.adbc_ingest("t", create_rows(2), "append", db_schema_name=table_name)
    shared_cluster.seal()


@pytest.mark.parametrize(
    "rebuild",
    [
        "CREATE OR REPLACE TABLE {0} AS FROM {0} ORDER BY id DESC",
        "BEGIN; CREATE TABLE {0}_new AS FROM {0}; DROP TABLE {0}; "
        "ALTER TABLE {0}_new RENAME TO {0}; COMMIT",
    ],
    ids=["replace", "swap"],
)
def test_rebuilding_a_table_loses_no_concurrent_write(connect, table, rebuild):
    def append_rows(cursor):
        for value in range(150):
            cursor.adbc_ingest(table, create_rows(value), "append")

    def insert_rows(cursor):
        for value in range(150, 200):
            cursor.execute(f"INSERT INTO {table} VALUES ({value})")

    cursor = connect()
    with ThreadPoolExecutor() as executor:
        writers = [executor.submit(write, connect()) for write in (append_rows, insert_rows)]
        while not all(writer.done() for writer in writers):
            cursor.execute(rebuild.format(table))
        for writer in writers:
            writer.result()
    assert read_ids(cursor, table) == list(range(200))


def test_concurrent_upserts_never_conflict(connect, table_name):
    connect().execute(f"CREATE TABLE {table_name} (id BIGINT PRIMARY KEY, total BIGINT)")
    statements = [
        f"INSERT INTO {table_name} VALUES (1, 1) ON CONFLICT DO UPDATE SET total = total + 1",
        f"MERGE INTO {table_name} USING (SELECT 1 AS id) USING (id) "
        "WHEN MATCHED THEN UPDATE SET total = total + 1 WHEN NOT MATCHED THEN INSERT VALUES (1, 1)",
    ]

    def increment(cursor):
        for index in range(20):
            cursor.execute(statements[index % 2])

    with ThreadPoolExecutor(8) as executor:
        list(executor.map(increment, [connect() for _ in range(8)]))
    assert connect().execute(f"FROM {table_name}").fetchall() == [(1, 160)]


def test_bad_write_fails_alone(connect, table_name):
    connect().execute(f"CREATE TABLE {table_name} (id BIGINT PRIMARY KEY CHECK (id % 7 <> 0))")

    def ingest_all(cursor):
        accepted = []
        for value in range(30):
            try:
                cursor.adbc_ingest(table_name, create_rows(value), "append")
                accepted.append(value)
            except Error as error:
                assert "constraint" in str(error).lower()
        return accepted

    with ThreadPoolExecutor(8) as executor:
        results = executor.map(ingest_all, [connect() for _ in range(8)])
        accepted = sorted(value for values in results for value in values)
    assert accepted == [value for value in range(30) if value % 7]
    assert read_ids(connect(), table_name) == accepted


def test_parameter_rows_commit_together(connect, table_name):
    cursor = connect()
    cursor.execute(f"CREATE TABLE {table_name} (id BIGINT PRIMARY KEY)")
    cursor.executemany(f"INSERT INTO {table_name} VALUES (?)", [(1,), (2,)])
    with pytest.raises(Error, match=r"(?i)duplicate key"):
        cursor.executemany(f"INSERT INTO {table_name} VALUES (?)", [(3,), (2,)])
    assert cursor.execute(f"DELETE FROM {table_name} WHERE id = ? RETURNING id", (1,)).fetchall()
    assert read_ids(cursor, table_name) == [2]


def test_script_is_one_transaction(connect, table):
    cursor = connect()
    with pytest.raises(Error, match="failure"):
        cursor.execute(f"INSERT INTO {table} VALUES (1); SELECT error('failure')")
    cursor.execute(f"BEGIN; INSERT INTO {table} VALUES (2); ROLLBACK")
    for unbalanced in ["BEGIN", f"INSERT INTO {table} VALUES (3); COMMIT"]:
        with pytest.raises(Error, match="same request"):
            cursor.execute(unbalanced)
    assert read_ids(cursor, table) == []


@pytest.mark.parametrize("runs_sql", [False, True])
def test_transaction_is_invisible_until_commit(shared_cluster, connect, table, runs_sql):
    cursor = connect(autocommit=False)
    cursor.adbc_ingest(table, create_rows(1), "append")
    cursor.connection.rollback()
    cursor.adbc_ingest(table, create_rows(2), "append")
    cursor.adbc_ingest(table, create_rows(3), "append")
    if runs_sql:
        assert read_ids(cursor, table) == [2, 3]
    assert read_ids(connect(), table) == []
    assert shared_cluster.query(f"FROM {table}", shared_cluster.seal()) == []
    cursor.connection.commit()
    assert shared_cluster.query(f"FROM {table}", shared_cluster.seal()) == [(2,), (3,)]


def test_delete_conflicts_with_an_append_after_its_snapshot(connect, table):
    cursor, appender = connect(autocommit=False), connect()
    assert read_ids(cursor, table) == []
    appender.adbc_ingest(table, create_rows(1), "append")
    with pytest.raises(Error, match="conflict"):
        cursor.execute(f"DELETE FROM {table}")
    cursor.connection.rollback()
    cursor.execute(f"DELETE FROM {table}")
    with ThreadPoolExecutor() as executor:
        append = executor.submit(appender.adbc_ingest, table, create_rows(2), "append")
        time.sleep(0.2)
        assert not append.done()
        cursor.connection.commit()
        append.result()
    assert read_ids(appender, table) == [2]


def test_failed_transaction_cannot_commit(connect, table):
    cursor = connect(autocommit=False)
    cursor.execute(f"INSERT INTO {table} VALUES (1)")
    with pytest.raises(Error, match="failure"):
        cursor.execute(f"INSERT INTO {table} SELECT error('failure')")
    with pytest.raises(Error, match="has failed"):
        cursor.connection.commit()
    assert read_ids(connect(), table) == []


def test_deadlock_ends_with_a_conflict(connect, table):
    connect().execute(f"CREATE TABLE {table}_other (id BIGINT)")
    barrier = threading.Barrier(2)

    def delete_both(cursor, first_table, second_table):
        cursor.execute(f"DELETE FROM {first_table}")
        barrier.wait()
        try:
            cursor.execute(f"DELETE FROM {second_table}")
        except Error as error:
            return str(error)
        cursor.connection.commit()
        return "committed"

    tables = [table, f"{table}_other"]
    with ThreadPoolExecutor() as executor:
        cursors = [connect(autocommit=False) for _ in tables]
        results = list(executor.map(delete_both, cursors, tables, reversed(tables)))
    assert any("conflict" in result for result in results)


@pytest.mark.parametrize("autocommit", [True, False])
def test_temporary_staging_table(connect, table, autocommit):
    cursor, other = connect(autocommit), connect()
    for value in (1, 2):
        cursor.adbc_ingest("staging", create_rows(value), "replace", temporary=True)
        cursor.adbc_ingest("staging", create_rows(value * 10), "append")
        cursor.execute(f"INSERT INTO {table} FROM staging")
        if not autocommit:
            cursor.connection.commit()
    assert read_ids(other, table) == [1, 2, 10, 20]
    with pytest.raises(Error, match="does not exist"):
        read_ids(other, "staging")


def test_cancelled_statement_has_no_effect(connect, table):
    cursor = connect()
    endless = f"CREATE OR REPLACE TABLE {table} AS SELECT max(range) AS id FROM range(1e15::BIGINT)"
    with ThreadPoolExecutor() as executor:
        statement = executor.submit(cursor.execute, endless)
        while not statement.done():
            time.sleep(0.3)
            cursor.adbc_cancel()
        assert isinstance(statement.exception(), Error)
    other = connect()
    other.adbc_ingest(table, create_rows(1), "append")
    assert read_ids(other, table) == [1]


def test_idempotency_key_applies_a_write_once(connect, table):
    appender = connect(options={KEY_OPTION: f"{table}-append"})
    inserter = connect(options={KEY_OPTION: f"{table}-insert"})
    for _ in range(2):
        assert appender.adbc_ingest(table, create_rows(1, 2), "append") == 2
        inserter.execute(f"INSERT INTO {table} VALUES (3)")
    with pytest.raises(Error, match="different request"):
        inserter.execute(f"INSERT INTO {table} VALUES (4)")
    assert read_ids(inserter, table) == [1, 2, 3]
