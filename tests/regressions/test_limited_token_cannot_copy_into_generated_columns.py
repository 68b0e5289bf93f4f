"""`COPY FROM` skips a table's generated columns with any token."""

import contextlib

import duckdb
import pagelayer
import pytest

from harness.tools import wait_until
from tests.clients.support import LOCAL_CONFIG


def is_token_accepted(config_path):
    with (
        contextlib.suppress(duckdb.ConnectionException, duckdb.PermissionException),
        pagelayer.connect(config_path, config=LOCAL_CONFIG) as connection,
    ):
        return connection.execute("SELECT 1").fetchall()


@pytest.mark.parametrize("is_limited", [True, False])
@pytest.mark.parametrize("is_partitioned", [True, False])
def test_copy_fills_the_stored_columns(cluster, tmp_path, is_limited, is_partitioned):
    cluster.execute("CREATE TABLE scans (id INTEGER, doubled AS (id * 2), code VARCHAR)")
    if is_partitioned:
        cluster.run_cli("table", "partition", "scans")
    config_path, csv_path = tmp_path / "job.toml", tmp_path / "scans.csv"
    options = ["--role", "writer", "--output", config_path]
    cluster.run_cli("token", "create", "job", *options, *["--allow", "main.scans"] * is_limited)
    wait_until(lambda: is_token_accepted(config_path), "the token is valid")
    csv_path.write_text("id,code\n5,north\n")
    with pagelayer.connect(config_path, config=LOCAL_CONFIG) as connection:
        connection.execute(f"COPY scans FROM '{csv_path}'")
        connection.execute(f"INSERT INTO Main.Scans FROM '{csv_path}'")
        connection.begin()
        connection.execute(f"COPY {cluster.endpoints.database}.scans FROM '{csv_path}'")
        connection.commit()
        assert connection.execute("FROM scans").fetchall() == [(5, 10, "north")] * 3
