"""A dlt load that succeeds has stored each row once, however long no gateway has answered."""

import os
import subprocess
import sys

import pytest

from harness.tools import get_client_environment, wait_until
from tests.regressions.outcome_support import check_one_of

OUTCOME_UNKNOWN_EXIT_CODE = 3

# It loads a file of the format `argv[6]`, and arms the crash point before the first statement with
# the text `argv[7]` since that file's INSERT. From then on, the check of a key gives up
# after `argv[4]` seconds instead of 120, and `argv[5]` appears once an outcome is unknown.
PROGRAM = """
import pathlib, sys
import dlt, pagelayer
from dlt.pipeline.exceptions import PipelineStepFailed
from pagelayer.dbapi.connection import Connection
from pagelayer.dbapi.session import Session

config = {"threads": 2, "async_threads": 0, "autoinstall_known_extensions": False}
destination = dlt.destinations.duckdb(pagelayer.connect(sys.argv[1], config=config))
pipeline = dlt.pipeline("scans", sys.argv[2], destination=destination, dataset_name="raw")
options = {"table_name": "scans", "loader_file_format": sys.argv[6]}
pipeline.run([{"id": 1}], **options)
execute, crash_paths = Connection.execute, [pathlib.Path(sys.argv[3])]

inserts = []

def has_inserted(sql):
    inserts.extend([sql] * ("INSERT INTO" in sql and '"scans"' in sql))
    return bool(inserts)

def arm_and_execute(connection, query, parameters=None):
    sql = getattr(query, "query", query)
    if crash_paths and has_inserted(sql) and sys.argv[7] in sql:
        crash_paths.pop().touch()
        Session._create_writer = lambda session, **timeouts: pagelayer.Writer._create_writer(
            session, **{"retry_timeout_seconds": float(sys.argv[4]), **timeouts})
    try:
        return execute(connection, query, parameters)
    except (pagelayer.OutcomeUnknownError, pagelayer.SessionLostError) as error:
        if getattr(error, "is_outcome_unknown", True):
            pathlib.Path(sys.argv[5]).touch()
        raise

Connection.execute = arm_and_execute
try:
    pipeline.run([{"id": 2}], **options)
except PipelineStepFailed as error:
    if "the outcome is unknown" not in str(error):
        raise
    sys.exit(3)
"""


def check_load(cluster, directory, retry_timeout_seconds, outlasts_timeout, file_format, trigger):
    active_name = cluster.get_active_gateway()
    for name in set(cluster.get_process_names("gateway")) - {active_name}:
        cluster.kill_process(name)
    crash_directory = cluster.create_crash_point_directory(active_name)
    crash_path = crash_directory / "commit.before_acknowledgment.kill"
    command = [sys.executable, "-c", PROGRAM, cluster.get_writer_config(), directory, crash_path]
    command += [str(retry_timeout_seconds), unknown_path := directory / "outcome_is_unknown"]
    command += [file_format, trigger]
    with subprocess.Popen(command, env={**os.environ, **get_client_environment("dlt")}) as job:
        try:
            wait_until(lambda: cluster.get_process_state(active_name) == "exited", "a crash", 180)
            if outlasts_timeout:
                wait_until(unknown_path.exists, "the outcome is unknown", 180)
            cluster.restart_process(active_name)
            exit_code = job.wait(300)
            check_one_of(cluster.execute("SELECT id FROM raw.scans ORDER BY id"), [(1,), (2,)])
            assert exit_code == (OUTCOME_UNKNOWN_EXIT_CODE if outlasts_timeout else 0)
        finally:
            job.kill()


@pytest.mark.parametrize(
    ("file_format", "trigger"), [("parquet", "INSERT"), ("insert_values", "COMMIT")]
)
def test_outage_beyond_the_retry_timeout(cluster, tmp_path, file_format, trigger):
    check_load(cluster, tmp_path, 1, True, file_format, trigger)


@pytest.mark.parametrize("file_format", ["parquet", "insert_values"])
def test_outage_within_the_retry_timeout(cluster, tmp_path, file_format):
    check_load(cluster, tmp_path, 120, False, file_format, "INSERT")
