"""A signal stops a write and its job, and no later call misreports that write or its own."""

import contextlib
import itertools
import os
import signal
import subprocess
import sys
from pathlib import Path
from unittest.mock import Mock

import duckdb
import pagelayer
import pytest
from adbc_driver_manager import OperationalError

from harness import wait_until
from tests.clients.jobs.faults import raise_sigint_at
from tests.clients.support import connect, fail_over
from tests.regressions.python_package_support import (
    create_writer,
    run_in_background,
    wait_for_statement,
)

ENDLESS_QUERY = "SELECT count(*) FROM range(1000000000000) t(i) WHERE hash(i) % 7 = 0"


@contextlib.contextmanager
def handle_sigint(handler=signal.default_int_handler):
    previous_handler = signal.signal(signal.SIGINT, handler)
    try:
        yield
    finally:
        signal.signal(signal.SIGINT, previous_handler)


@pytest.mark.timeout(60)
@pytest.mark.parametrize("client_kind", ["connect", "transaction", "state", "writer"])
def test_sigint_stops_a_running_write(cluster, client_kind):
    def send_signal():
        wait_for_statement(cluster, "DELETE")
        os.kill(os.getpid(), signal.SIGINT)

    cluster.execute("CREATE TABLE shipments AS FROM range(100) t(id)")
    with (create_writer if client_kind == "writer" else connect)(cluster) as client:
        client.execute({"transaction": "BEGIN", "state": "USE main"}.get(client_kind, "SELECT 1"))
        with handle_sigint(), run_in_background(send_signal), pytest.raises(KeyboardInterrupt):
            client.execute(f"DELETE FROM shipments WHERE id < ({ENDLESS_QUERY})")
        if client_kind == "transaction":
            for _ in range(2):
                with pytest.raises(duckdb.TransactionException, match="rolled back"):
                    client.commit()
        client.execute("DELETE FROM shipments WHERE id = 0")
    assert cluster.execute("SELECT count(*) FROM shipments") == [(99,)]


@pytest.mark.parametrize(
    ("crash_point", "is_stored"),
    [("commit.before_acknowledgment", True), ("statement.before_commit", False)],
)
def test_repeated_commit_reports_the_outcome(cluster, crash_point, is_stored):
    def inject_faults():
        cluster.wait_for_process_state(gateway, "paused")
        os.kill(os.getpid(), signal.SIGINT)
        cluster.kill_process(gateway)

    cluster.execute("CREATE TABLE totals AS SELECT 0 AS total")
    gateway = cluster.get_active_gateway()
    with connect(cluster) as connection:
        connection.execute("BEGIN; UPDATE totals SET total = total + 1")
        cluster.arm_crash_point(gateway, crash_point, "stop")
        with handle_sigint(), run_in_background(inject_faults), pytest.raises(KeyboardInterrupt):
            connection.commit()
        for _ in range(2):
            with (
                contextlib.nullcontext()
                if is_stored
                else pytest.raises(duckdb.TransactionException)
            ):
                connection.commit()
        assert connection.execute("FROM totals").fetchall() == [(int(is_stored),)]


def test_repeated_commit_never_hides_a_failed_one(cluster):
    with connect(cluster) as connection:
        connection.execute("BEGIN; CREATE TABLE totals (total INT)")
        fail_over(cluster)
        for _ in range(2):
            with pytest.raises(duckdb.TransactionException, match="rolled back"):
                connection.commit()
        connection.execute("CREATE TABLE totals (total INT)").commit()


def test_later_failure_keeps_an_earlier_outcome_unknown(cluster):
    cluster.execute("CREATE TABLE totals AS SELECT 0 AS total")
    update, gateway = "UPDATE totals SET total = total + 1", cluster.get_active_gateway()
    uri = cluster.endpoints.flight_uris[cluster.get_active_gateway_index()]
    with pagelayer.Writer(uri, cluster.endpoints.token, retry_timeout_seconds=0) as writer:
        writer.execute("USE main")
        cluster.arm_crash_point(gateway, "commit.before_acknowledgment", "kill")
        for _ in range(2):
            with pytest.raises(pagelayer.SessionLostError) as raised:
                writer.execute(update, idempotency_key="first")
            assert raised.value.is_outcome_unknown
    assert cluster.execute("FROM totals") == [(1,)]


def test_outcomes_match_the_rows_after_signals_at_random_times(shared_cluster):
    arguments = [
        "-m",
        "tests.regressions.signal_job",
        shared_cluster.get_writer_config(),
        "1",
        "110",
    ]
    environment = {**os.environ, "PYTHONPATH": str(Path(pagelayer.__file__).parents[1])}
    job = subprocess.run(
        [sys.executable, *arguments],
        cwd=Path(__file__).parents[2],
        env=environment,
        capture_output=True,
        text=True,
    )
    assert job.returncode == 0, job.stderr
    assert "stopped" in job.stdout


@pytest.mark.parametrize("phase", ["open", "aborted", "implicit"])
def test_signal_at_each_step_of_a_commit_hides_no_outcome(shared_cluster, table_name, phase):
    """The signal arrives in a context manager of the package, or in its wait for the gateway."""
    with connect(shared_cluster) as connection, connection.cursor() as observer:
        connection.execute(
            f"CREATE TABLE {table_name} (id INT); CREATE TABLE {table_name}_one AS SELECT 1 AS id"
        )
        connection.create_function("keep", lambda value: value, ["INTEGER"], "INTEGER")
        insert, errors = f"INSERT INTO {table_name} SELECT keep(id) FROM {table_name}_one", []
        connection.execute(insert)
        for path_part in ["contextlib.py"] + ["pagelayer/cancellation.py"] * (phase != "implicit"):
            for event_index in itertools.count():
                connection.execute(f"TRUNCATE {table_name}")
                if phase != "implicit":
                    connection.execute(f"BEGIN; {insert}")
                if phase == "aborted":
                    with pytest.raises(duckdb.CatalogException):
                        connection.table("missing")
                try:
                    with raise_sigint_at(event_index, path_part):
                        connection.execute(insert) if phase == "implicit" else connection.commit()
                    break
                except duckdb.TransactionException:
                    break
                except KeyboardInterrupt as error:
                    # Its traceback keeps each generator whose exit it has skipped.
                    errors.append(error)
                expected = [(2,)]
                with contextlib.suppress(duckdb.TransactionException):
                    connection.commit()
                    expected = [(1,), (2,)]
                connection.execute(f"BEGIN; INSERT INTO {table_name} VALUES (2)")
                errors.clear()
                connection.commit()
                rows = observer.execute(f"FROM {table_name} ORDER BY id").fetchall()
                assert rows == expected or (phase == "implicit" and rows == [(2,)]), event_index
            assert event_index > 1


def test_writer_closes_while_the_interpreter_exits(shared_cluster):
    source = """
import atexit, sys, pagelayer
def use_writer():
    with pagelayer.Writer(*sys.argv[1:]) as writer:
        atexit.register(writer.execute, "SELECT 1")
        yield writer.execute("SELECT 1")
next(suspended := use_writer())
"""
    endpoints = shared_cluster.endpoints
    command = [sys.executable, "-c", source, endpoints.flight_uris[0], endpoints.token]
    subprocess.run(command, check=True, timeout=60)


def test_repeated_commit_finds_a_commit_that_was_delayed(shared_cluster, table_name, monkeypatch):
    """A write with the commit's key stands for a commit that a proxy delivers after the signal."""

    def interrupt_and_fail(_):
        os.kill(os.getpid(), signal.SIGINT)
        wait_until(lambda: pagelayer.cancellation.get_cancellation().is_requested, "a cancellation")
        raise OperationalError("no reply (Unavailable; EndTransaction)", status_code=10)

    with connect(shared_cluster) as connection, create_writer(shared_cluster) as writer:
        connection.execute("BEGIN; SELECT 1")
        session = connection._session
        stub = Mock(wraps=session._connection.adbc_connection, set_autocommit=interrupt_and_fail)
        monkeypatch.setattr(session._connection, "_conn", stub)
        with handle_sigint(), pytest.raises(KeyboardInterrupt):
            connection.commit()
        writer.execute(f"CREATE TABLE {table_name} (id INT)", idempotency_key=session._commit_key)
        assert connection.commit().execute(f"FROM {table_name}").fetchall() == []
