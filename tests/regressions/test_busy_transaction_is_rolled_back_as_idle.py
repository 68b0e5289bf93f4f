"""A transaction is not idle while one of its statements reads a local source."""

import time

import duckdb
import pyarrow as pa
import pytest
from pagelayer.dbapi.heartbeat import INTERVAL_SECONDS

from tests.clients.support import connect, fail_over
from tests.regressions.outcome_support import (
    check_one_of,
)

PAGE_COUNT = 6


def generate_slow_pages():
    for index in range(PAGE_COUNT):
        time.sleep(1)
        yield pa.record_batch({"id": [index]})


def test_insert_from_a_source_that_outlasts_the_idle_timeout_commits(start_cluster):
    cluster = start_cluster("--gateway-arg=--transaction-idle-timeout=3s")
    cluster.execute("CREATE TABLE rates AS FROM range(50) t(id)")
    pages = pa.RecordBatchReader.from_batches(pa.schema({"id": pa.int64()}), generate_slow_pages())
    with connect(cluster) as connection:
        connection.register("pages", pages)
        try:
            connection.execute("BEGIN; DELETE FROM rates; INSERT INTO rates FROM pages; COMMIT")
            actual = cluster.execute("SELECT count(*) FROM rates")
        except duckdb.TransactionException as error:
            actual = error
    check_one_of(actual, [(PAGE_COUNT,)])


def test_transaction_between_statements_is_still_rolled_back(start_cluster):
    cluster = start_cluster("--gateway-arg=--transaction-idle-timeout=3s")
    cluster.execute("CREATE TABLE rates AS FROM range(50) t(id)")
    with connect(cluster) as connection:
        connection.execute("BEGIN; DELETE FROM rates")
        # It waits for the table's lock.
        cluster.execute("UPDATE rates SET id = 0")
        with pytest.raises(duckdb.TransactionException):
            connection.commit()
    assert cluster.execute("SELECT count(*), max(id) FROM rates") == [(50, 0)]


def test_commit_fails_after_a_failover_during_a_local_statement(cluster):
    def fail_over_slowly(value):
        fail_over(cluster)
        time.sleep(3 * INTERVAL_SECONDS)
        return value

    cluster.execute("CREATE TABLE rates AS FROM range(50) t(id)")
    with connect(cluster) as connection:
        connection.create_function("fail_over", fail_over_slowly, ["BIGINT"], "BIGINT")
        connection.execute("BEGIN; DELETE FROM rates")
        connection.sql("SELECT fail_over(range) FROM range(1)").fetchall()
        with pytest.raises(duckdb.TransactionException):
            connection.commit()
    assert cluster.execute("SELECT count(*) FROM rates") == [(50,)]
