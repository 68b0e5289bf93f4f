"""A dlt pipeline that is run again after a failover completes its load."""

import duckdb
import pagelayer
import pytest

from harness.tools import get_client_environment
from tests.clients.support import connect, fail_over
from tests.regressions.outcome_support import check_one_of, run_package_script

# Creating the file of the crash point makes the gateway exit at the second run's first commit.
PIPELINE = """
import pathlib, sys, dlt, pagelayer
from dlt.pipeline.exceptions import PipelineStepFailed

connection = pagelayer.connect(sys.argv[1], config={"threads": 2})
destination = dlt.destinations.duckdb(connection)
pipeline = dlt.pipeline("customers", destination=destination, dataset_name="crm")
pipeline.run([{"id": 1}], table_name="customers")
pipeline.extract([{"id": 2}], table_name="customers")
pipeline.normalize()
pathlib.Path(sys.argv[2]).touch()
for _ in range(3):
    try:
        pipeline.load()
        print("loaded")
        break
    except PipelineStepFailed:
        pass
"""


def test_repeated_load_succeeds(cluster, tmp_path):
    gateway = cluster.get_active_gateway()
    crash_path = cluster.create_crash_point_directory(gateway) / "commit.before_acknowledgment.kill"
    environment = {**get_client_environment("dlt"), "DLT_DATA_DIR": str(tmp_path)}
    result = run_package_script(
        PIPELINE,
        cluster.get_writer_config(),
        crash_path,
        environment=environment,
        directory=tmp_path,
    )
    assert result.returncode == 0, result.stderr
    cluster.wait_for_process_state(gateway, "exited")
    check_one_of(result.stdout, "loaded\n")
    assert cluster.execute("SELECT id FROM crm.customers ORDER BY id") == [(1,), (2,)]


def test_only_a_new_search_path_revives_a_session_that_had_no_other_state(cluster):
    cluster.execute("CREATE SCHEMA crm; CREATE TABLE crm.customers AS SELECT 1 AS id")
    with connect(cluster) as connection, connection.cursor() as cursor:
        connection.execute("USE crm")
        cursor.execute("USE crm; SET VARIABLE day = 1")
        fail_over(cluster)
        with pytest.raises(duckdb.CatalogException):
            connection.execute("SET search_path = 'missing'")
        with pytest.raises(pagelayer.SessionLostError):
            connection.execute("CREATE TABLE orders (id INTEGER)")
        assert connection.execute("USE crm; FROM customers").fetchall() == [(1,)]
        for _ in range(2):
            with pytest.raises(pagelayer.SessionLostError):
                cursor.execute("USE crm")
        fail_over(cluster)
        with pytest.raises(pagelayer.SessionLostError):
            connection.execute("FROM customers")
