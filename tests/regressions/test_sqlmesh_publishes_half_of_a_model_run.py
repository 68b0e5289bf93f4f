"""No snapshot shows a SQLMesh model between the DELETE and the INSERT of one run."""

import os
import re
import subprocess
import sys

import pytest

from harness.tools import get_client_environment, wait_until
from tests.clients.support import fail_over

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
MODEL (name marts.days, kind {kind}, start '2020-01-01', end '{end}');
SELECT day::DATE AS day, sleep_ms(delay_milliseconds)::INTEGER AS delay
FROM main.source {clause}
"""
KINDS = ["INCREMENTAL_BY_TIME_RANGE (time_column day)", "FULL"]
# The query must see the DELETE, so it runs in the transaction.
SELF_JOIN = "WHERE NOT EXISTS (SELECT 1 FROM marts.days)"
MODEL_TABLES_QUERY = """SELECT schema_name || '.' || table_name FROM duckdb_tables()
    WHERE schema_name = 'sqlmesh__marts'"""


def build_model(cluster, tmp_path, kind, end="2020-01-01", clause=""):
    """Returns the command that restates the model, and its options for `subprocess`."""
    (tmp_path / "models").mkdir()
    (tmp_path / "models/days.sql").write_text(MODEL.format(kind=kind, end=end, clause=clause))
    (tmp_path / "config.py").write_text(CONFIG.format(config_path=str(cluster.get_writer_config())))
    command = [sys.executable, "-c", PROGRAM, "plan", "--auto-apply", "--no-prompts"]
    variables = {**get_client_environment("sqlmesh"), "SQLMESH_HOME": str(tmp_path / "home")}
    options = {"cwd": tmp_path, "env": {**os.environ, **variables}}
    cluster.execute("CREATE TABLE source AS SELECT '2020-01-01' AS day, 0 AS delay_milliseconds")
    subprocess.run([*command, "--execution-time", "2020-01-02 01:00"], check=True, **options)
    return [*command, "--restate-model", "marts.days"], options


def wait_for_model(cluster):
    def is_model_running():
        statements = str(cluster.run_cli_json("statement", "list"))
        return bool(
            re.search(
                r"(INSERT INTO|TABLE( IF NOT EXISTS)?) \S*marts__days\S* .*(?i:sleep_ms)",
                statements,
            )
        )

    wait_until(is_model_running, "the model's query runs", 120)


@pytest.mark.parametrize(
    ("kind", "clause"), [*((kind, "") for kind in KINDS), (KINDS[0], SELF_JOIN)]
)
def test_snapshot_keeps_the_rows_during_a_restatement(cluster, tmp_path, kind, clause):
    command, options = build_model(cluster, tmp_path, kind, clause=clause)
    cluster.execute("UPDATE source SET delay_milliseconds = 200_000")
    with subprocess.Popen(command, **options) as process:
        try:
            wait_for_model(cluster)
            cluster.run_cli("seal")
            assert cluster.query("SELECT count(*) FROM marts.days") == [(1,)]
        finally:
            process.kill()


@pytest.mark.parametrize("clause", ["", SELF_JOIN])
def test_restatement_is_repeated_after_a_failover(cluster, tmp_path, clause):
    command, options = build_model(cluster, tmp_path, KINDS[0], clause=clause)
    cluster.execute("UPDATE source SET delay_milliseconds = 200_000")
    with subprocess.Popen(command, **options) as process:
        try:
            wait_for_model(cluster)
            cluster.execute("UPDATE source SET delay_milliseconds = 0")
            fail_over(cluster)
            assert process.wait(120) == 0
        finally:
            process.kill()
    assert cluster.execute("SELECT count(*) FROM marts.days") == [(1,)]


@pytest.mark.parametrize(
    "kind",
    ["INCREMENTAL_BY_UNIQUE_KEY (unique_key day)", "INCREMENTAL_BY_PARTITION, partitioned_by day"],
)
def test_failed_insert_keeps_the_rows_of_a_keyed_model(cluster, tmp_path, kind):
    command, options = build_model(cluster, tmp_path, kind, end="2020-01-02")
    [(table,)] = cluster.execute(MODEL_TABLES_QUERY)
    # The model's query succeeds, and the INSERT of its NULL fails.
    cluster.execute(f"UPDATE {table} SET delay = 7")
    cluster.execute(f"ALTER TABLE {table} ALTER delay SET NOT NULL")
    result = subprocess.run([*command[:3], "run"], capture_output=True, text=True, **options)
    assert "NOT NULL" in result.stdout + result.stderr
    assert cluster.execute("SELECT delay FROM marts.days") == [(7,)]
    assert cluster.execute(MODEL_TABLES_QUERY) == [(table,)]
