# A MERGE on a partitioned table fails if an old row no longer passes a CHECK

- Id: new
- Section: writes
- Rank: 3
- Status: open
- Found by: a model that tested tables with many partitions
- Test: `tests/regressions/test_partitioned_merge_checks_old_rows_again.py`
- Known issue: If a partitioned table has a CHECK that depends on the time, such as `ts > now() - INTERVAL 1 DAY`, a MERGE that matches an older row fails, even to delete it. Use DELETE.

## Symptom

A table had `CHECK (ts > now() - INTERVAL 3 SECOND)`. After that time, `MERGE ... WHEN MATCHED THEN DELETE` failed with "CHECK constraint failed on table ..._staging", and had no effect. It succeeds on a plain table. 0.3.0 does the same.

## Cause

`modify_staged_rows` in `crates/engine/src/partition/execution.rs` inserts the matched rows into a staging table that has the table's constraints. From the code, merging partitions and `unpartition` insert old rows in the same way; neither was run.

## Fix

Not attempted yet. Suggested: refuse to partition a table whose CHECK is not constant for a row.

## Cost

Not measured.
