"""No snapshot shows a SQLMesh model between the DELETE and the INSERT of one run."""

import os
import re
import subprocess
import sys

import pytest

from harness.tools import get_client_environment, wait_until

PROGRAM = "from sqlmesh.cli.main import cli; cli()"
CONFIG = """
from pagelayer.sqlmesh import ConnectionConfig
from sqlmesh.core.config import Config, GatewayConfig, ModelDefaultsConfig

connection = ConnectionConfig(database={config_path!r}, connector_config={{"threads": 2}})
config = Config(gateways={{"cluster": GatewayConfig(connection=connection)}},
                model_defaults=ModelDefaultsConfig(dialect="duckdb"))
"""
# The query sleeps for as long as its source says, so the test can seal while it runs.
MODEL = """
MODEL (name marts.days, kind {kind}, start '2020-01-01', end '2020-01-01');
SELECT day::DATE AS day, sleep_ms(delay_milliseconds)::INTEGER AS delay FROM main.source
"""
XFAIL = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="SQLMesh's DuckDB adapter uses no transactions"
)


@pytest.mark.parametrize(
    "kind", [pytest.param("INCREMENTAL_BY_TIME_RANGE (time_column day)", marks=XFAIL), "FULL"]
)
def test_snapshot_keeps_the_rows_during_a_restatement(cluster, tmp_path, kind):
    (tmp_path / "models").mkdir()
    (tmp_path / "models/days.sql").write_text(MODEL.format(kind=kind))
    (tmp_path / "config.py").write_text(CONFIG.format(config_path=str(cluster.get_writer_config())))
    command = [sys.executable, "-c", PROGRAM, "plan", "--auto-apply", "--no-prompts"]
    variables = {**get_client_environment("sqlmesh"), "SQLMESH_HOME": str(tmp_path / "home")}
    options = {"cwd": tmp_path, "env": {**os.environ, **variables}}
    cluster.execute("CREATE TABLE source AS SELECT '2020-01-01' AS day, 0 AS delay_milliseconds")
    subprocess.run(command, check=True, **options)
    cluster.execute("UPDATE source SET delay_milliseconds = 200_000")

    def is_model_running():
        statements = str(cluster.run_cli_json("statement", "list"))
        return bool(re.search(r"(INSERT INTO|REPLACE TABLE) \S*marts__days", statements))

    with subprocess.Popen([*command, "--restate-model", "marts.days"], **options) as process:
        try:
            wait_until(is_model_running, "the model's query runs", 120)
            cluster.run_cli("seal")
            assert cluster.query("SELECT count(*) FROM marts.days") == [(1,)]
        finally:
            process.kill()
