"""SIGINT cancels dbt's running model, also if Polars is installed."""

import contextlib
import importlib.util
import signal
import sys

from harness import wait_until
from harness.dbt_project import DBT_PROGRAM, get_cluster_target, write_project
from harness.tools import get_client_environment
from tests.regressions.outcome_support import (
    check_one_of,
)

ENDLESS_MODEL = """{{ config(materialized='table') }}
SELECT count(*) AS total FROM range(1000000000000000) t(i) WHERE hash(i) % 7 = 0"""
# A background process inherits an ignored SIGINT.
PROGRAM = f"import signal; signal.signal(signal.SIGINT, signal.default_int_handler); {DBT_PROGRAM}"


def test_sigint_cancels_the_running_model(start_cluster, tmp_path):
    assert importlib.util.find_spec("polars")
    cluster = start_cluster("--gateway-arg=--engine-threads=2")
    target = get_cluster_target("freight", cluster.get_writer_config())
    write_project(tmp_path, target, {"models/totals.sql": ENDLESS_MODEL})
    command = [sys.executable, "-c", PROGRAM, "run", "--project-dir", tmp_path]
    command += ["--profiles-dir", tmp_path]
    job = cluster.spawn_process("dbt", command, get_client_environment("dbt"))

    def list_model_statements():
        assert job.poll() is None or was_signaled, cluster.read_log("dbt")
        return [
            item
            for item in cluster.run_cli_json("statement", "list")
            if "totals" in item["sql"] and "range(" in item["sql"]
        ]

    was_signaled = False
    wait_until(list_model_statements, "the model runs", 120, 0.2)
    job.send_signal(signal.SIGINT)
    was_signaled = True
    with contextlib.suppress(TimeoutError):
        wait_until(lambda: not list_model_statements(), "the model is cancelled", 10, 0.2)
    check_one_of(list_model_statements(), [])
