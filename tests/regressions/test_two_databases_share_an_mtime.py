"""Snapshot files with different contents differ in size or in the second of their mtime."""

import pytest

from harness import wait_until
from tests.regressions.outcome_support import (
    WrongOutcomeError,
    check_outcome,
)


@pytest.mark.xfail(strict=True, raises=WrongOutcomeError, reason="the second is a hash modulo 60")
def test_files_of_a_database_and_its_clones_are_distinguishable(start_cluster):
    cluster = start_cluster(query_services=0)
    cluster.execute("CREATE TABLE counter AS SELECT 0 AS value")
    hashes = {}
    for index in range(40):
        cluster.execute("UPDATE counter SET value = value + 1")
        snapshot_id, name = cluster.seal(), f"clone{index}"
        cluster.run_cli("clone", snapshot_id, name)
        clone_path = cluster.endpoints.mounts[0] / name / "latest" / f"{name}.duckdb"
        for path in [cluster.endpoints.get_database_path(snapshot_id), clone_path]:
            wait_until(path.exists, f"{path} exists")
            status, content_hash = path.stat(), hash(path.read_bytes())
            first_hash = hashes.setdefault((int(status.st_mtime), status.st_size), content_hash)
            check_outcome(first_hash == content_hash, f"{path} has another file's size and mtime")
