"""A backup that is delayed after its pin stays behind the backups of newer snapshots."""

import pytest

from tests.regressions.s3_mock_support import BUCKET_NAME, RequestHandler, run_s3_mock

LOCATION = f"s3://{BUCKET_NAME}/freight"


def test_restore_returns_the_newest_snapshot(start_cluster, tmp_path):
    with run_s3_mock() as store:
        source, target = [start_cluster(mounts=0, environment=store.environment) for _ in range(2)]
        source.execute("CREATE TABLE events AS SELECT 1 AS id")
        source.seal()

        class DelayingHandler(RequestHandler):
            """Completes a backup of a newer snapshot before it answers the first listing."""

            def send_listing(self, prefix):
                if store.RequestHandlerClass is DelayingHandler:
                    store.RequestHandlerClass = RequestHandler
                    source.execute("INSERT INTO events VALUES (2)")
                    source.seal()
                    source.run_cli("backup", "create", LOCATION)
                super().send_listing(prefix)

        store.RequestHandlerClass = DelayingHandler
        source.run_cli("backup", "create", LOCATION)
        if len(source.run_cli("backup", "list", LOCATION).stdout.splitlines()[1:]) != 2:
            pytest.fail("expected 2 backups")

        source.run_cli("backup", "prune", LOCATION, "--keep-last", 1)
        target.run_cli("backup", "restore", LOCATION, "--state-dir", tmp_path)
        assert target.execute("FROM events ORDER BY id") == [(1,), (2,)]
