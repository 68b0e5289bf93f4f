"""A new cluster's smaller backup does not supersede a lost cluster's, in any storage version."""

import pytest

from tests.regressions.availability_support import CheckError, check_condition, create_arguments

OPEN_BUG = pytest.mark.xfail(
    strict=True, raises=CheckError, reason="the main header has no identifier"
)


@pytest.mark.parametrize("storage_version", ["v1.4.0", pytest.param("v1.2.0", marks=OPEN_BUG)])
def test_smaller_backup_of_another_file_is_refused(start_cluster, tmp_path, storage_version):
    arguments = create_arguments(f"--storage-version={storage_version}")
    location = tmp_path / "backups"
    lost_cluster = start_cluster(*arguments)
    lost_cluster.execute("CREATE TABLE events AS SELECT hash(range) AS id FROM range(500000)")
    lost_cluster.seal()
    lost_cluster.run_cli("backup", "create", location)
    lost_cluster.kill_all()

    cluster = start_cluster(*arguments)
    cluster.execute("CREATE TABLE events AS SELECT 1 AS id")
    cluster.seal()
    result = cluster.run_cli("backup", "create", location, check=False)
    check_condition("would supersede the larger backup" in result.stderr, result)
