"""One damaged object fails only the backups that need it, with an error that names it."""

from tests.regressions.s3_mock_support import BUCKET_NAME, run_s3_mock
from tests.test_backup_prune import Backups


def flip_last_bit(path):
    contents = path.read_bytes()
    path.write_bytes(contents[:-1] + bytes([contents[-1] ^ 1]))


def test_backups_continue_after_a_damaged_manifest(cluster, tmp_path):
    backups = Backups(cluster, tmp_path / "backups")
    intact_name = backups.create_backup()
    flip_last_bit(backups.location / "manifests" / backups.create_backup())
    newest_name = backups.create_backup()
    assert backups.assert_backups_restore() == [intact_name, newest_name]
    assert backups.prune_backups()["kept_backups"] == [newest_name]


def test_backups_avoid_the_objects_of_a_damaged_deletion_list(cluster, tmp_path):
    backups = Backups(cluster, tmp_path / "backups")
    first_id = backups.seal_new_blobs()
    backups.run_command("create")
    backups.create_backup()
    with backups.pause_command("prune.before_objects", "prune", "--keep-last", 1):
        [path] = (backups.location / "deletions").iterdir()
        flip_last_bit(path)
        report = backups.run_command("create", "--snapshot", first_id)
        assert report["sent_page_count"] == report["page_count"]
    assert len(backups.assert_backups_restore()) == 2


def test_prune_removes_a_damaged_deletion_list(cluster, tmp_path):
    backups = Backups(cluster, tmp_path / "backups")
    backups.create_backup()
    arguments = ["backup", "prune", backups.location, "--keep-last", 1]
    cluster.run_cli_until_crash("prune.after_deletion_list", *arguments)
    [path] = (backups.location / "deletions").iterdir()
    flip_last_bit(path)
    name = backups.create_backup()
    backups.prune_backups()
    assert not path.exists()
    assert backups.assert_backups_restore() == [name]


def test_restore_from_s3_names_a_truncated_pack(start_cluster, tmp_path):
    with run_s3_mock() as bucket:
        source, target = (start_cluster(mounts=0, environment=bucket.environment) for _ in range(2))
        source.execute("CREATE TABLE scans AS SELECT hash(range) AS code FROM range(300000)")
        source.seal()
        url = f"s3://{BUCKET_NAME}"
        source.run_cli("backup", "create", url)
        key = max(bucket.objects, key=lambda key: len(bucket.objects[key][0]))
        body, modified_at = bucket.objects[key]
        bucket.objects[key] = (body[: len(body) // 2], modified_at)
        result = target.run_cli("backup", "restore", url, "--state-dir", tmp_path, check=False)
    assert result.returncode == 1
    assert key in result.stderr
