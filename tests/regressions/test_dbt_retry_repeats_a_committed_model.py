"""After a failover, `dbt retry` completes an incremental model without storing its rows twice."""

import os
import subprocess
import sys

from harness.dbt_project import DBT_PROGRAM, get_cluster_target, write_project
from harness.tools import get_client_environment
from tests.regressions.outcome_support import check_one_of

# The first hook creates the file of a crash point, so that the model's COMMIT is the next to pass.
MODEL = """{{ config(materialized='incremental', incremental_strategy='append', post_hook=[
    "COPY (SELECT 1) TO '{{ env_var('HOOK_FILE') }}' (FORMAT csv)",
    after_commit("ANALYZE {{ this }}")
]) }} SELECT {{ var('day') }} AS day"""


def run_dbt(directory, hook_path, *arguments):
    return subprocess.run(
        [sys.executable, "-c", DBT_PROGRAM, *arguments],
        cwd=directory,
        env={**os.environ, **get_client_environment("dbt"), "HOOK_FILE": str(hook_path)},
        capture_output=True,
        text=True,
    )


def test_rows_are_appended_once(cluster, tmp_path):
    cluster.execute("CREATE SCHEMA marts; CREATE TABLE marts.days AS SELECT 1 AS day")
    target = get_cluster_target("freight", cluster.get_writer_config())
    write_project(tmp_path, target, {"models/days.sql": MODEL})
    gateway = cluster.get_active_gateway()
    hook_path = cluster.create_crash_point_directory(gateway) / "commit.before_acknowledgment.kill"
    run_dbt(tmp_path, hook_path, "run", "--vars", "day: 2")
    cluster.wait_for_process_state(gateway, "exited")
    result = run_dbt(tmp_path, tmp_path / "unused.csv", "retry")
    assert result.returncode == 0, result.stdout
    check_one_of(cluster.execute("FROM marts.days ORDER BY day"), [(1,), (2,)])
