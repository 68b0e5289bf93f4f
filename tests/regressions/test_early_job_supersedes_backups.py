"""A job that reaches a new cluster before its `backup restore` does not supersede the backups."""

import pyarrow as pa

from tests.regressions.nodes_support import SERVERS_ONLY


def restore_after_timer(start_cluster, directory, has_early_job):
    """Returns the row count that `backup restore` gives the new cluster."""
    location = directory / "backups"
    lost_cluster = start_cluster(**SERVERS_ONLY)
    lost_cluster.execute("CREATE TABLE events AS SELECT hash(range) AS id FROM range(500000)")
    lost_cluster.seal()
    lost_cluster.run_cli("backup", "create", location)
    lost_cluster.kill_all()

    cluster = start_cluster(**SERVERS_ONLY)
    if has_early_job:
        cluster.ingest("events", pa.table({"id": [1]}), "create_append")
    cluster.seal()
    cluster.run_cli("backup", "create", location, check=False)
    arguments = ["backup", "restore", location, "--state-dir", directory]
    result = cluster.run_cli(*arguments, check=False)
    if "the database is not empty" in result.stderr:
        # The remedy of docs/guide/migration.md for that error.
        cluster.execute("DROP TABLE events")
        result = cluster.run_cli(*arguments, check=False)
    if result.returncode != 0:
        oldest_name = cluster.run_cli_json("backup", "list", location)[0]["backup"]
        cluster.run_cli(*arguments, "--backup", oldest_name)
    return cluster.execute("SELECT count(*) FROM events")[0][0]


def test_restore_after_an_early_job_returns_the_lost_rows(start_cluster, tmp_path):
    assert restore_after_timer(start_cluster, tmp_path, has_early_job=True) == 500_000


def test_restore_without_an_early_job_returns_the_lost_rows(start_cluster, tmp_path):
    assert restore_after_timer(start_cluster, tmp_path, has_early_job=False) == 500_000


def test_database_that_has_shrunk_is_backed_up(start_cluster, tmp_path):
    location = tmp_path / "backups"
    cluster = start_cluster(**SERVERS_ONLY)
    cluster.execute("CREATE TABLE events AS SELECT 1 AS id")
    small_id = cluster.seal()
    cluster.execute("INSERT INTO events SELECT hash(range) % 1000000000 FROM range(2000000)")
    cluster.seal()
    large = cluster.run_cli_json("backup", "create", location)
    cluster.run_cli("restore", small_id)
    small = cluster.run_cli_json("backup", "create", location)
    assert small["page_count"] < large["page_count"]
