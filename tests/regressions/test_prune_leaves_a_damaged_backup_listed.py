"""Every listed backup restores, also if the store's clock jumps while a manifest is copied."""

import pytest

from tests.regressions.s3_mock_support import BUCKET_NAME, run_s3_mock

LOCATION = f"s3://{BUCKET_NAME}/freight"


@pytest.mark.parametrize(
    "clock_jump_seconds",
    [0, 2 * 86_400],
)
def test_oldest_listed_backup_restores(start_cluster, tmp_path, clock_jump_seconds):
    with run_s3_mock() as store:
        source, target = [start_cluster(mounts=0, environment=store.environment) for _ in range(2)]
        source.execute("CREATE TABLE events AS SELECT 1 AS id")
        source.seal()
        source.run_cli("backup", "create", LOCATION)
        prune_results = []

        def back_up_and_prune():
            store.clock_offset_seconds = clock_jump_seconds
            source.run_cli("backup", "create", LOCATION, "--full")
            prune_results.append(source.run_cli("backup", "prune", LOCATION, "--keep-last", 1))

        store.copy_hook = back_up_and_prune
        source.run_cli("backup", "create", LOCATION)
        if not prune_results:
            pytest.fail("no prune ran inside the copy")

        [line, *_] = source.run_cli("backup", "list", LOCATION).stdout.splitlines()[1:]
        arguments = ["--backup", line.split()[0], "--state-dir", tmp_path]
        result = target.run_cli("backup", "restore", LOCATION, *arguments, check=False)
        assert result.returncode == 0, result.stderr
        assert target.execute("FROM events") == [(1,)]

        source.run_cli("backup", "prune", LOCATION, "--keep-last", 9)
        source.run_cli("backup", "prune", LOCATION, "--keep-last", 1)
        assert sum("/manifests/" in key or "/abandoned/" in key for key in store.objects) == 1
