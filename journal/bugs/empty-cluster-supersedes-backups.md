# The backup timer of a new, empty cluster supersedes the lost cluster's backups, so `backup restore` succeeds with an empty database

- Id: new
- Section: writes
- Rank: 1
- Status: fixed
- Found by: a model that tested the operator's tools
- Test: `tests/regressions/test_empty_cluster_supersedes_backups.py`

## Symptom

The runbook's "The cluster is lost" says to deploy a new cluster with the same database name, and never to stop the hourly timer, which has `Persistent=true`. If that runs before `backup restore` has committed,
it backs up the empty database to the same URL. `backup restore` then exits with 0, and the database has no tables. `backup prune --keep-last 1` deleted the only backup with data (seen once; `--keep-last 48` needs 48 hours).
From the code, an interrupted restore that is repeated also discards its progress for the empty backup. Without the timer's run, the test passes.

## Cause

`attempt_backup` (`crates/cli/src/backup/create.rs:86`) compares only the database's name with that of the newest manifest, and `run_restore` (`crates/cli/src/commands/backup.rs:186`) takes the last name.
A manifest names no cluster or database id. A clone that reuses a dropped name has the same effect (from the code).

## Fix

`backup create` refuses a snapshot without user tables if the newest backup at the location is larger. That also covers a database whose tables were all dropped by mistake.
Recording the cluster's id in the location was rejected: a restored cluster must be able to continue at the same location, and a restore may have no permission to write there.
A new cluster that jobs have already written to was [a further bug](early-job-supersedes-backups.md).

## Cost

A backup that is smaller than the previous one reads the snapshot's catalog first. A database that is emptied on purpose needs a new location until it has a table.
