# A backup that is delayed before it has a name counts as the newest, so a prune deletes newer data

- Id: new
- Section: writes
- Rank: 2
- Status: open
- Found by: a model that tested the fixes of the nodes, backups and HTTP streams
- Test: `tests/regressions/test_delayed_backup_counts_as_newest.py`
- Known issue: If a backup is slow to list its location and a later one overtakes it, the older snapshot counts as the newest backup, for `restore` and `prune`. Run one backup at a time for each location.

## Symptom

S3 delays a backup's first listing. Meanwhile a row is written and sealed, and a second backup completes. `prune --keep-last 1` then deletes the second backup, and `backup restore` succeeds without the row.

## Cause

A variant of [restarted-backup-counts-as-newest](restarted-backup-counts-as-newest.md). The snapshot is pinned first, but the first name is generated after all objects are listed (`crates/cli/src/backup/create.rs:148`), and follows every name there.

## Fix

Not attempted yet. Take the name's time when the snapshot is pinned, and do not pass a backup whose snapshot was sealed later.

## Cost

Not measured.
