"""`COPY FROM` skips a table's generated columns with any token."""

import contextlib

import duckdb
import pagelayer
import pytest

from harness.tools import wait_until
from tests.clients.support import LOCAL_CONFIG

XFAIL = pytest.mark.xfail(
    strict=True,
    raises=duckdb.InvalidInputException,
    reason="fetch_columns includes generated columns for a limited token",
)


def is_token_accepted(config_path):
    with (
        contextlib.suppress(duckdb.ConnectionException, duckdb.PermissionException),
        pagelayer.connect(config_path, config=LOCAL_CONFIG) as connection,
    ):
        return connection.execute("SELECT 1").fetchall()


@pytest.mark.parametrize("is_limited", [pytest.param(True, marks=XFAIL), False])
def test_copy_fills_the_stored_columns(cluster, tmp_path, is_limited):
    cluster.execute("CREATE TABLE scans (id INTEGER, doubled AS (id * 2), code VARCHAR)")
    config_path, csv_path = tmp_path / "job.toml", tmp_path / "scans.csv"
    options = ["--role", "writer", "--output", config_path]
    cluster.run_cli("token", "create", "job", *options, *["--allow", "main.scans"] * is_limited)
    wait_until(lambda: is_token_accepted(config_path), "the token is valid")
    csv_path.write_text("id,code\n5,north\n")
    with pagelayer.connect(config_path, config=LOCAL_CONFIG) as connection:
        connection.execute(f"COPY scans FROM '{csv_path}'")
        assert connection.execute("FROM scans").fetchall() == [(5, 10, "north")]
