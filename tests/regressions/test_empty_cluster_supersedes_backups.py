"""The backup timer of a new, empty cluster does not supersede the backups of the lost one."""

import pytest


@pytest.mark.parametrize(
    "does_timer_run",
    [
        False,
        pytest.param(
            True,
            marks=pytest.mark.xfail(
                strict=True,
                raises=AssertionError,
                reason="a location accepts the backup of any database that has the same name",
            ),
        ),
    ],
)
def test_restore_returns_the_rows_of_the_lost_cluster(start_cluster, tmp_path, does_timer_run):
    location = tmp_path / "backups"
    lost_cluster = start_cluster(mounts=0)
    lost_cluster.execute("CREATE TABLE events AS SELECT 1 AS id")
    lost_cluster.seal()
    lost_cluster.run_cli("backup", "create", location)
    lost_cluster.kill_all()

    new_cluster = start_cluster(mounts=0)
    new_cluster.seal()
    if does_timer_run:
        new_cluster.run_cli("backup", "create", location, check=False)
    new_cluster.run_cli("backup", "restore", location, "--state-dir", tmp_path)
    assert new_cluster.execute("SELECT table_name FROM duckdb_tables() WHERE schema_name = 'main'")
    assert new_cluster.execute("FROM events") == [(1,)]
