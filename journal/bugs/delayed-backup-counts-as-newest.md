# A backup that is delayed before it has a name counts as the newest, so a prune deletes newer data

- Id: new
- Section: writes
- Rank: 2
- Status: fixed
- Found by: a model that tested the fixes of the nodes, backups and HTTP streams
- Test: `tests/regressions/test_delayed_backup_counts_as_newest.py`

## Symptom

S3 delays a backup's first listing. Meanwhile a row is written and sealed, and a second backup completes. `prune --keep-last 1` then deletes the second backup, and `backup restore` succeeds without the row.

## Cause

A variant of [restarted-backup-counts-as-newest](restarted-backup-counts-as-newest.md). The snapshot is pinned first, but the first name is generated after all objects are listed (`crates/cli/src/backup/create.rs:148`), and follows every name there.

## Fix

A name holds the time of the pin, not of the end of the listing (`crates/cli/src/backup/naming.rs`). It follows the listed names as before, except those that began after this command and have a later snapshot of this cluster: it precedes them.
A higher id than the cluster's latest is of a previous cluster, and does not count. Ordering by snapshot alone was rejected, because ids start again in a new cluster.

Two backups on different hosts are still ordered by those hosts' clocks.

## Cost

One more request to the metadata leader for each backup; not measured.
