# Two updates of one table fail at their commit if the session cannot bind a generated column

- Id: new
- Section: availability
- Rank: 3
- Status: fixed
- Found by: a model that tested the fixes of the WAL's replay
- Test: `tests/regressions/test_commit_binds_generated_columns.py`

## Symptom

A table in the schema `sales` had a generated column that names a type of that schema without a qualifier. One `UPDATE sales.orders` succeeded, and two in one transaction failed with
"Type with name status does not exist". So did the script `USE sales; INSERT ...; UPDATE ...; USE main`, and two updates of a table whose generated column reads an unset variable.
Each succeeds on 0.3.0, so this is a regression.

## Cause

Before the commit, [the rule for updated bulk loads](replay-invents-values-after-bulk-load.md) counts the table's uncommitted rows. To find a column named `rowid`, `count_uncommitted_rows` in crates/engine/src/writer/replay.rs
runs `FROM table LIMIT 0`, which binds every generated column with the session's last search path and variables.

## Fix

The count reads the column names from `duckdb_columns()`, which binds no generated column.

## Cost

Such a commit scans `duckdb_columns()` once for each table that it counts. Not measured.
