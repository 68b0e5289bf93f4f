"""The backup timer of a new, empty cluster does not supersede the backups of the lost one."""


def test_restore_returns_the_rows_of_the_lost_cluster(start_cluster, tmp_path):
    location = tmp_path / "backups"
    lost_cluster = start_cluster(mounts=0)
    lost_cluster.execute("CREATE TABLE events AS SELECT 1 AS id")
    lost_cluster.seal()
    lost_cluster.run_cli("backup", "create", location)
    lost_cluster.kill_all()

    new_cluster = start_cluster(mounts=0)
    new_cluster.seal()
    result = new_cluster.run_cli("backup", "create", location, check=False)
    assert "run `backup restore` first" in result.stderr
    new_cluster.run_cli("backup", "restore", location, "--state-dir", tmp_path)
    assert new_cluster.execute("FROM events") == [(1,)]
    new_cluster.run_cli("backup", "create", location)
    assert len(new_cluster.run_cli_json("backup", "list", location)) == 2
