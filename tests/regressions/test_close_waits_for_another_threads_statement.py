"""A process exits, and a client closes, while a daemon thread runs a statement on that client."""

import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import adbc_driver_manager
import duckdb
import pagelayer
import pytest

from tests.clients.support import connect
from tests.regressions.python_package_support import create_writer, wait_for_statement

JOB = """
import contextlib, sys, threading
package_directory, form, config_file, uri, token = sys.argv[1:]
sys.path.insert(0, package_directory)
import pagelayer
if form == "writer":
    client = pagelayer.Writer(uri, token)
else:
    client = pagelayer.connect(config_file, config={"threads": 2, "async_threads": 1})
query = "SELECT count(*) AS endless FROM range(1000000000000) t(i) WHERE hash(i) % 7 = 0"
def run_query():
    with contextlib.suppress(Exception):
        client.execute(query)
threading.Thread(target=run_query, daemon=True).start()
sys.stdin.read()
if form != "exit":
    client.close()
"""


@pytest.mark.parametrize("form", ["exit", "close", "writer"])
def test_process_exits_during_a_statement(cluster, form):
    arguments = [Path(pagelayer.__file__).parents[1], form, cluster.get_writer_config()]
    arguments += [cluster.endpoints.flight_uris[0], cluster.endpoints.token]
    with subprocess.Popen([sys.executable, "-c", JOB, *arguments], stdin=subprocess.PIPE) as job:
        try:
            wait_for_statement(cluster, "endless")
            job.communicate(timeout=20)
        finally:
            job.kill()
    assert job.returncode == 0


@pytest.mark.parametrize("form", ["autocommit", "transaction", "writer"])
def test_close_cancels_a_write(cluster, form):
    cluster.execute("CREATE TABLE totals (total BIGINT)")
    sql = "INSERT INTO totals SELECT count(*) AS endless FROM range(1000000000000) t(i) "
    sql += "WHERE hash(i) % 7 = 0"
    errors = (duckdb.InterruptException,)
    if form == "writer":
        errors = (pagelayer.OutcomeUnknownError, adbc_driver_manager.OperationalError)
    client = create_writer(cluster) if form == "writer" else connect(cluster)
    with ThreadPoolExecutor(1) as executor:
        with client:
            if form == "transaction":
                client.execute("BEGIN; INSERT INTO totals VALUES (1)")
            future = executor.submit(client.execute, sql)
            wait_for_statement(cluster, "endless")
        assert isinstance(future.exception(), errors)
    assert cluster.execute("FROM totals") == []
