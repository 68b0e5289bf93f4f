"""A dlt load that succeeds has stored each row once, however long no gateway has answered."""

import os
import subprocess
import sys

import pytest

from harness.tools import get_client_environment, wait_until
from tests.regressions.outcome_support import WrongOutcomeError, check_one_of

# It arms the crash point for the commit of the file. From then on, the check of a key gives up
# after `argv[4]` seconds instead of 120, and `argv[5]` appears once an outcome is unknown.
PROGRAM = """
import pathlib, sys
import dlt, pagelayer
from pagelayer.dbapi.connection import Connection
from pagelayer.dbapi.session import Session

config = {"threads": 2, "async_threads": 0, "autoinstall_known_extensions": False}
destination = dlt.destinations.duckdb(pagelayer.connect(sys.argv[1], config=config))
pipeline = dlt.pipeline("scans", sys.argv[2], destination=destination, dataset_name="raw")
options = {"table_name": "scans", "loader_file_format": "parquet"}
pipeline.run([{"id": 1}], **options)
execute, crash_paths = Connection.execute, [pathlib.Path(sys.argv[3])]

def arm_and_execute(connection, query, parameters=None):
    if crash_paths and "read_parquet" in getattr(query, "query", query):
        crash_paths.pop().touch()
        Session._create_writer = lambda session, **timeouts: pagelayer.Writer._create_writer(
            session, **{"retry_timeout_seconds": float(sys.argv[4]), **timeouts})
    try:
        return execute(connection, query, parameters)
    except pagelayer.SessionLostError as error:
        if error.is_outcome_unknown:
            pathlib.Path(sys.argv[5]).touch()
        raise

Connection.execute = arm_and_execute
pipeline.run([{"id": 2}], **options)
"""


def check_load(cluster, directory, retry_timeout_seconds, outlasts_timeout):
    active_name = cluster.get_active_gateway()
    for name in set(cluster.get_process_names("gateway")) - {active_name}:
        cluster.kill_process(name)
    crash_directory = cluster.create_crash_point_directory(active_name)
    crash_path = crash_directory / "commit.before_acknowledgment.kill"
    command = [sys.executable, "-c", PROGRAM, cluster.get_writer_config(), directory, crash_path]
    command += [str(retry_timeout_seconds), unknown_path := directory / "outcome_is_unknown"]
    with subprocess.Popen(command, env={**os.environ, **get_client_environment("dlt")}) as job:
        try:
            wait_until(lambda: cluster.get_process_state(active_name) == "exited", "a crash", 180)
            if outlasts_timeout:
                wait_until(unknown_path.exists, "the outcome is unknown", 180)
            cluster.restart_process(active_name)
            if job.wait(300) == 0:
                check_one_of(cluster.execute("SELECT id FROM raw.scans ORDER BY id"), [(1,), (2,)])
        finally:
            job.kill()


@pytest.mark.xfail(strict=True, raises=WrongOutcomeError, reason="dlt retries an unknown outcome")
def test_outage_beyond_the_retry_timeout(cluster, tmp_path):
    check_load(cluster, tmp_path, retry_timeout_seconds=1, outlasts_timeout=True)


def test_outage_within_the_retry_timeout(cluster, tmp_path):
    check_load(cluster, tmp_path, retry_timeout_seconds=120, outlasts_timeout=False)
