"""A backup that starts again after a prune stays behind the backups of newer snapshots."""

from tests.test_backup_prune import Backups


def test_prune_keeps_the_newest_snapshot(cluster, tmp_path):
    backups = Backups(cluster, tmp_path / "backups")
    backups.create_backup()
    with backups.pause_command("backup.before_manifest", "create") as reports:
        newest_name = backups.create_backup()
        backups.prune_backups()
    assert reports[0]["sent_page_count"] > 0
    assert backups.assert_backups_restore() == [reports[0]["backup"], newest_name]
    assert backups.prune_backups()["kept_backups"] == [newest_name]
