"""A backup and a restore repeat an S3 request that gets no reply within `AWS_TIMEOUT`."""

from harness.commands import run_cli
from tests.regressions.nodes_support import SERVERS_ONLY
from tests.regressions.s3_mock_support import BUCKET_NAME, run_s3_mock

BACKUP_URL = f"s3://{BUCKET_NAME}/freight"


def test_backup_and_restore_retry_a_stalled_request(start_cluster):
    source, target = start_cluster(**SERVERS_ONLY), start_cluster(**SERVERS_ONLY)
    source.execute("CREATE TABLE events AS SELECT 1 AS id")
    source.seal()
    with run_s3_mock() as mock:
        environment = {**mock.environment, "AWS_TIMEOUT": "3s"}
        for cluster, method, arguments in [
            (source, "PUT", ["create", BACKUP_URL]),
            (target, "GET", ["restore", BACKUP_URL, "--state-dir", target.directory]),
        ]:
            mock.stalled_method = method
            config_path = cluster.description["config"]
            run_cli(config_path, "backup", *arguments, environment=environment, timeout_seconds=60)
            assert mock.stalled_method is None
    assert target.execute("FROM events") == [(1,)]
