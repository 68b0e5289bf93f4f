"""`nextval` around an UPDATE whose undo data is evicted causes no crash and no wrong value."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from adbc_driver_manager import Error

from harness import wait_until
from tests.regressions.guard_support import execute, fail_over
from tests.regressions.nodes_support import SERVERS_ONLY

SMALL_UPDATE = "UPDATE rates SET price = price + 1 WHERE id < 10000"
LARGE_UPDATE = "UPDATE rates SET price = price + 1 WHERE id >= 10000"
INSERT = "INSERT INTO audit SELECT nextval('ids') FROM range(1000)"
NUMBERING = """UPDATE rates SET price = id + 1,
    serial = CASE WHEN id > 20000 AND id % 100 = 0 THEN nextval('ids') END"""


@pytest.fixture
def rates_cluster(start_cluster):
    limits = ["--gateway-arg=--engine-memory-limit=64MiB", "--gateway-arg=--engine-threads=2"]
    cluster = start_cluster(*limits, **SERVERS_ONLY)
    cluster.execute(
        "CREATE SEQUENCE ids; CREATE TABLE audit (id BIGINT)",
        "CREATE TABLE rates (id BIGINT, price BIGINT, serial BIGINT DEFAULT nextval('ids'))",
        "INSERT INTO rates SELECT id, id, NULL FROM range(4000000) t(id)",
        "CREATE TABLE events AS SELECT 1 AS id",
    )
    cluster.seal()
    return cluster


def check_state_after_failover(cluster):
    fail_over(cluster)
    sql = """SELECT count(*) FILTER (price <> id + 1),
        nextval('ids') > greatest(max(serial), (SELECT max(id) FROM audit)) FROM rates"""
    assert cluster.execute(sql) == [(0, True)]


@pytest.mark.parametrize(
    "statements",
    [
        [SMALL_UPDATE, INSERT, LARGE_UPDATE, INSERT],
        ["UPDATE events SET id = 2", INSERT, SMALL_UPDATE, LARGE_UPDATE, INSERT],
        [NUMBERING],
        ["UPDATE events SET id = 2", NUMBERING],
    ],
)
def test_script_keeps_its_rows_and_its_sequence_in_a_failover(rates_cluster, statements):
    rates_cluster.execute(";".join(statements))
    check_state_after_failover(rates_cluster)


def create_other_sequences(cluster):
    """The gateway prepares only the first 48 sequences for a transaction's unknown statements."""
    cluster.execute(";".join(f"CREATE SEQUENCE a_{index}" for index in range(48)))


def test_transaction_keeps_its_rows_and_its_sequence_in_a_failover(rates_cluster):
    with rates_cluster.connect_writer(autocommit=False) as connection:
        for sql in ["UPDATE events SET id = 2", NUMBERING]:
            execute(connection, sql)
        connection.commit()
    check_state_after_failover(rates_cluster)


def test_transaction_is_refused_only_if_it_names_the_sequence_late(rates_cluster):
    create_other_sequences(rates_cluster)
    with rates_cluster.connect_writer(autocommit=False) as connection:
        for sql in ["UPDATE events SET id = 2", INSERT, SMALL_UPDATE, LARGE_UPDATE]:
            execute(connection, sql)
        with pytest.raises(Error, match="call nextval before that statement"):
            execute(connection, INSERT)
        connection.rollback()
        for sql in [f"{INSERT} WHERE false", "UPDATE events SET id = 2", INSERT]:
            execute(connection, sql)
        for sql in [SMALL_UPDATE, LARGE_UPDATE, INSERT]:
            execute(connection, sql)
        connection.commit()
    check_state_after_failover(rates_cluster)


def test_update_skips_no_value_of_its_tables_sequence(start_cluster):
    cluster = start_cluster(**SERVERS_ONLY)
    cluster.execute(
        "CREATE SEQUENCE ids MAXVALUE 2",
        "CREATE TABLE orders (id INT DEFAULT nextval('ids'), price INT)",
    )
    for _ in range(2):
        cluster.execute("UPDATE orders SET price = 1; INSERT INTO orders DEFAULT VALUES")
    cluster.execute("UPDATE orders SET price = 2")
    sql = "SELECT list(id ORDER BY id), currval('ids') FROM orders"
    assert cluster.execute(sql) == [([1, 2], 2)]


def test_statement_that_names_the_sequence_late_cannot_spill(rates_cluster):
    create_other_sequences(rates_cluster)
    active_gateway = rates_cluster.get_active_gateway()
    with rates_cluster.connect_writer(autocommit=False) as connection:
        execute(connection, "UPDATE events SET id = 2")
        with pytest.raises(Error, match="call nextval before that statement"):
            execute(connection, NUMBERING)
        connection.rollback()
    # It has ended before its undo data could be evicted. A complete run takes 39,799 values.
    assert rates_cluster.execute("SELECT currval('ids') < 39799") == [(True,)]
    rates_cluster.execute(NUMBERING)
    assert rates_cluster.get_active_gateway() == active_gateway
    check_state_after_failover(rates_cluster)


def test_new_sequence_of_the_same_name_is_late(rates_cluster):
    rates_cluster.execute("CREATE SEQUENCE tickets")
    insert = INSERT.replace("ids", "tickets")
    with rates_cluster.connect_writer(autocommit=False) as connection:
        for sql in ["UPDATE events SET id = 2", "CREATE OR REPLACE SEQUENCE tickets", insert]:
            execute(connection, sql)
        execute(connection, LARGE_UPDATE)
        with pytest.raises(Error, match="create the sequence in an earlier transaction"):
            execute(connection, insert)


def test_late_sequence_fails_no_query_that_has_to_spill(rates_cluster):
    create_other_sequences(rates_cluster)
    long_query = "SELECT max(nextval('ids')) FROM range(4000000000)"
    sort = """SELECT max(position)
        FROM (SELECT row_number() OVER (ORDER BY hash(id), price) AS position FROM rates)"""
    with rates_cluster.connect_writer(autocommit=False) as connection, ThreadPoolExecutor() as pool:
        execute(connection, "UPDATE events SET id = 2")
        query = pool.submit(execute, connection, long_query)
        is_running = (
            "SELECT last_value IS NOT NULL FROM duckdb_sequences() WHERE sequence_name = 'ids'"
        )
        wait_until(lambda: rates_cluster.execute(is_running) == [(True,)], "the query runs")
        assert rates_cluster.execute(sort) == [(4_000_000,)]
        with pytest.raises(Error, match="call nextval before that statement"):
            query.result()
