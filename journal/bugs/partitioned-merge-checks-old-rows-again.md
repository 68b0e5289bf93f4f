# A MERGE on a partitioned table fails if an old row no longer passes a CHECK

- Id: new
- Section: writes
- Rank: 3
- Status: open
- Found by: a model that tested tables with many partitions
- Test: `tests/regressions/test_partitioned_merge_checks_old_rows_again.py`
- Known issue: If old rows of a partitioned table no longer pass a CHECK such as `ts > now() - INTERVAL 1 DAY`, a MERGE that matches and keeps one fails, as may `unpartition` and the merging of partitions. Use UPDATE, or delete those rows.

## Symptom

A table had `CHECK (ts > now() - INTERVAL 3 SECOND)`. After that time, `MERGE ... WHEN MATCHED THEN DELETE` failed with "CHECK constraint failed on table ..._staging", and had no effect. It succeeds on a plain table. 0.3.0 does the same.

## Cause

`modify_staged_rows` in `crates/engine/src/writer/partition/execution.rs` inserts the matched rows into a staging table that has the table's constraints. From the code, merging partitions and `unpartition` insert old rows in the same way; neither was run.

## Fix

The staging table has no CHECK any more, so a `MERGE` can delete such a row, or update it to values that pass.

It stays open for a row that remains: it moves to the newest partition, and DuckDB checks each insert. Refusing to partition the table would also refuse `CHECK (ts <= now())`, which old rows always pass.
A cure must update the rows in their own partitions, and merging partitions has none.

Two ways were tried in plain DuckDB 2.0.1. A CHECK cannot be suspended for the move, because `ALTER TABLE` neither drops nor adds one. Copying whole rows back with an UPDATE fails too, because assigning a checked column its own value runs the CHECK.
An UPDATE of only other columns passes, unless one is a list. So the next attempt must keep each staged row's partition and row id, and assign only the columns that its `WHEN` clause sets.

## Cost

Not measured.
