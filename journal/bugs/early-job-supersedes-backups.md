# After one early write to a new cluster, its backup timer supersedes the lost cluster's backups, and `backup restore` succeeds without the data

- Id: new
- Section: writes
- Rank: 2
- Status: fixed
- Found by: a model that tested the operator's tools
- Test: `tests/regressions/test_early_job_supersedes_backups.py`

## Symptom

A variant of [empty-cluster-supersedes-backups](empty-cluster-supersedes-backups.md). A job's `create_append` ingest reaches the new cluster first, and `backup create` then succeeds. `backup restore` says "the database is not empty". After the documented remedy, which is to drop the objects, it exits with 0, and the table has 1 row instead of 500,000.
The older backup stays restorable by name until a prune removes it.

## Cause

`check_location` (`crates/cli/src/backup/create.rs:109`) accepts any snapshot that has a table, and `run_restore` takes the last name. That fix assumed that the refusal as not empty makes this case visible, but the error does not mention backups, and both of its remedies lead to the new backup.

## Fix

`backup create` also refuses a smaller snapshot whose first page differs from that of the newest backup. That page is DuckDB's main header, which it writes when it creates the file, with a random identifier. Restores and clones keep it.
Refusing every other file was rejected: a timer that ran on an empty cluster before its first `import` would then fail for good. So a new database that is already as large as the lost one is accepted. Two files that one DuckDB release created in a storage version before 1.4 have equal headers, and only the check for tables applies to them.

## Cost

A smaller backup reads one more object. A database that was replaced by the import of a smaller file needs a new location.
