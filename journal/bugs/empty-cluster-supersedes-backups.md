# The backup timer of a new, empty cluster supersedes the lost cluster's backups, so `backup restore` succeeds with an empty database

- Id: new
- Section: writes
- Rank: 1
- Status: open
- Found by: a model that tested the operator's tools
- Test: `tests/regressions/test_empty_cluster_supersedes_backups.py`
- Known issue: After a cluster is lost, a backup of the new, empty one becomes the newest: `backup restore` then restores nothing, and `prune` deletes the good backups. Stop the backup timer and prunes until the restore has ended.

## Symptom

The runbook's "The cluster is lost" says to deploy a new cluster with the same database name, and never to stop the hourly timer, which has `Persistent=true`. If that runs before `backup restore` has committed,
it backs up the empty database to the same URL. `backup restore` then exits with 0, and the database has no tables. `backup prune --keep-last 1` deleted the only backup with data (seen once; `--keep-last 48` needs 48 hours).
From the code, an interrupted restore that is repeated also discards its progress for the empty backup. Without the timer's run, the test passes.

## Cause

`attempt_backup` (`crates/cli/src/backup/create.rs:86`) compares only the database's name with that of the newest manifest, and `run_restore` (`crates/cli/src/commands/backup.rs:186`) takes the last name.
A manifest names no cluster or database id. A clone that reuses a dropped name has the same effect (from the code).

## Fix

Not attempted yet. Refuse, without a flag, to add a backup of a database without user objects to a location whose newest backup is larger; that needs no new format. More generally, record the cluster and database id,
and accept another one only if it was restored from this location. The runbook should also say to stop the timer.

## Cost

Not measured.
