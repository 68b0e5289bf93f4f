"""An autocommit write that calls a Python function is retried in a failover."""

import duckdb
import pyarrow as pa
import pytest

from tests.clients.support import connect
from tests.regressions.outcome_support import (
    check_one_of,
)


def test_insert_survives_a_crash_while_the_function_runs(cluster):
    def compute_rate(distance):
        if names_to_kill:
            cluster.kill_process(names_to_kill.pop())
        return 2 * distance

    cluster.execute("CREATE TABLE trips AS FROM range(10); CREATE TABLE rates (rate BIGINT)")
    names_to_kill = [cluster.get_active_gateway()]
    with connect(cluster) as connection:
        connection.create_function("compute_rate", compute_rate, ["BIGINT"], "BIGINT")
        try:
            connection.execute("INSERT INTO rates SELECT compute_rate(range) FROM trips")
            actual = connection.execute("SELECT count(*) FROM rates").fetchall()
        except duckdb.TransactionException as error:
            actual = error
    assert not names_to_kill
    check_one_of(actual, [(10,)])


def test_stream_is_not_read_a_second_time(cluster):
    def generate_batches():
        yield pa.record_batch({"id": [1]})
        cluster.kill_process(name_to_kill)
        yield pa.record_batch({"id": [2]})

    cluster.execute("CREATE TABLE trips AS FROM range(10); CREATE TABLE rates (rate BIGINT)")
    name_to_kill = cluster.get_active_gateway()
    batches = pa.RecordBatchReader.from_batches(pa.schema({"id": pa.int64()}), generate_batches())
    with connect(cluster) as connection:
        connection.create_function("identity", lambda value: value, ["BIGINT"], "BIGINT")
        connection.register("batches", batches)
        with pytest.raises(duckdb.TransactionException, match="run it again"):
            connection.execute(
                "INSERT INTO rates SELECT identity(id) FROM batches JOIN trips ON id = range"
            )
        assert connection.execute("FROM rates").fetchall() == []


def test_write_to_an_attached_database_returns_and_takes_effect_once(cluster):
    def crash_gateway(value):
        if names_to_kill:
            cluster.kill_process(names_to_kill.pop())
        return value

    cluster.execute("CREATE TABLE trips AS FROM range(10); CREATE TABLE lanes AS FROM range(10)")
    names_to_kill = [cluster.get_active_gateway()]
    with connect(cluster) as connection:
        connection.create_function("crash_gateway", crash_gateway, ["BIGINT"], "BIGINT")
        connection.execute("ATTACH ':memory:' AS state; CREATE TABLE state.rates (rate BIGINT)")
        connection.execute(
            "INSERT INTO state.rates SELECT crash_gateway(range) FROM trips NATURAL JOIN lanes"
        ).fetchall()
        assert connection.execute("SELECT count(*) FROM state.rates").fetchall() == [(10,)]
    assert not names_to_kill
