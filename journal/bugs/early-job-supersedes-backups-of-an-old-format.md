# With a storage version before 1.4, a new cluster's backup supersedes the lost cluster's after one early write

- Id: new
- Section: writes
- Rank: 3
- Status: open
- Found by: a model that tested the fixes of the operator's tools
- Test: `tests/regressions/test_early_job_supersedes_backups_of_an_old_format.py`
- Known issue: With a `--storage-version` before 1.4, `backup create` accepts a new cluster's database that already has a table at the lost cluster's URL, and `backup restore` then takes that smaller backup. Restore before you start jobs and the backup timer, or name the older backup with `--backup`.

## Symptom

The remainder of [early-job-supersedes-backups](early-job-supersedes-backups.md). With `--storage-version=v1.2.0` the smaller backup is accepted, and with `v1.4.0` it is refused. The older backup stays restorable by name until a prune removes it.

## Cause

`is_other_file` (`crates/cli/src/backup/create.rs`) compares the main headers. DuckDB writes a random identifier there only from storage version 1.4 on.

## Fix

None, and none was built. It needs an identifier of pagelayer's own that backups, restores and clones keep, which changes stored formats.
Refusing every smaller backup of such a file would stop the timer of each database that shrinks.
