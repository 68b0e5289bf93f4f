"""Follows docs/guide/migration.md with the wheel, installed outside the checkout.

A block whose first line is a comment with a file name is saved as that file. The others run.
"""

import os
import re
import shutil
import subprocess
import sys

import duckdb
from markdown_it import MarkdownIt

from harness.tools import REPOSITORY_ROOT, get_binary_path, get_client_environment
from tests.clients.support import LOCAL_CONFIG

FILE_NAME_COMMENT = re.compile(r"# ([\w/]+\.(?:py|yml))\n")
COMMAND_MODULES = {"dbt": "dbt.cli.main", "sqlmesh": "sqlmesh.cli.main"}
EXISTING_FILES = {
    "today.csv": "id,day\n2,2027-01-08\n3,2027-01-08\n",
    "dbt_project.yml": "{name: warehouse, profile: warehouse, model-paths: [dbt_models]}",
    "dbt_models/event_count.sql": "{{ config(materialized='table') }} SELECT count(*) FROM events",
    "models/days.sql": "MODEL (name marts.days, kind FULL); SELECT DISTINCT day FROM main.events",
}
EXPECTED_ROWS = {
    "SELECT id FROM events ORDER BY id": [(1,), (2,), (3,), (4,)],
    "FROM event_count": [(4,)],
    "SELECT count(*) FROM marts.days": [(2,)],
    "SELECT id, name FROM crm.customers ORDER BY id": [(1, "Ada"), (2, "Lin")],
    "FROM carriers ORDER BY id": [(1, "North"), (2, "East"), (3, "West")],
}
# Each dashboard must show a new snapshot while it, and another of its connections, stays open.
DASHBOARD_CHECK = """
import runpy, sys
import pagelayer
from streamlit.testing.v1 import AppTest

assert pagelayer.__file__.startswith(sys.argv[1]), pagelayer.__file__
app = AppTest.from_file(sys.argv[2], default_timeout=120)
engine = runpy.run_path("pool.py")["engine"]
with pagelayer.connect("writer.toml") as connection, engine.connect():
    for count in [4, 5]:
        assert [metric.value for metric in app.run().metric] == [str(count)], app.exception
        with engine.connect() as reader:
            assert reader.exec_driver_sql("SELECT count(*) FROM events").fetchall() == [(count,)]
        connection.execute("INSERT INTO events (id) VALUES (0)").wait_for_readers()
"""


def install_wheel(directory):
    pip = [sys.executable, "-m", "pip", "--quiet", "--disable-pip-version-check"]
    source = shutil.copytree(REPOSITORY_ROOT / "clients/python", directory / "source")
    subprocess.run([*pip, "wheel", "--no-deps", "--wheel-dir", directory, source], check=True)
    [wheel] = directory.glob("*.whl")
    subprocess.run(
        [*pip, "install", "--no-deps", "--target", directory / "site", wheel], check=True
    )
    return directory / "site"


def create_commands(directory, site):
    directory.mkdir()
    for name in ["dbt", "sqlmesh", "python"]:
        module = COMMAND_MODULES.get(name)
        program = f"-P -c 'from {module} import cli; cli()'" if module else ""
        variables = get_client_environment(name if module else "dlt", site)
        assignments = " ".join(f"{key}='{value}'" for key, value in variables.items())
        (directory / name).write_text(
            f'#!/bin/sh\n{assignments} exec {sys.executable} {program} "$@"'
        )
        (directory / name).chmod(0o755)
    return directory


def test_examples_run_from_the_wheel(start_cluster, tmp_path, monkeypatch):
    cluster = start_cluster(database="warehouse", seal_interval="1s")
    site = install_wheel(tmp_path / "wheel")
    paths = [create_commands(tmp_path / "bin", site), get_binary_path().parent, os.environ["PATH"]]
    monkeypatch.setenv("PATH", os.pathsep.join(map(str, paths)))
    monkeypatch.setenv("PAGELAYER_CONFIG", cluster.description["config"])
    monkeypatch.setenv("HOME", str(tmp_path))
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path))
    directory = tmp_path / "project"
    for name, text in EXISTING_FILES.items():
        (directory / name).parent.mkdir(parents=True, exist_ok=True)
        (directory / name).write_text(text)
    monkeypatch.chdir(directory)
    (directory / "exports").mkdir()
    shutil.copy(cluster.get_writer_config(), directory)
    with duckdb.connect("warehouse.duckdb", config=LOCAL_CONFIG) as connection:
        connection.execute("CREATE TABLE events AS SELECT 1 AS id, DATE '2027-01-07' AS day")

    page = MarkdownIt().parse((REPOSITORY_ROOT / "docs/guide/migration.md").read_text())
    for block in (token for token in page if token.type == "fence"):
        source = block.content.replace("/mnt/pagelayer", cluster.description["mounts"][0])
        if match := FILE_NAME_COMMENT.match(source):
            (directory / match[1]).write_text(source)
        else:
            command = {"sh": ["bash", "-euo", "pipefail"], "python": ["python"]}[block.info]
            subprocess.run([*command, "-c", source], stdin=subprocess.DEVNULL, check=True)

    with duckdb.connect("exports/warehouse.duckdb", config=LOCAL_CONFIG) as connection:
        assert {sql: connection.execute(sql).fetchall() for sql in EXPECTED_ROWS} == EXPECTED_ROWS
    subprocess.run(
        [sys.executable, "-c", DASHBOARD_CHECK, site, directory / "dashboard.py"],
        env={**os.environ, **get_client_environment("streamlit", site)},
        check=True,
    )
