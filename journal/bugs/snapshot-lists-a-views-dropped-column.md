# After DROP COLUMN, a snapshot's catalog still lists that column for a view

- Id: new
- Section: answers
- Rank: 3
- Status: open
- Found by: a model that tested the fixes of the WAL's replay
- Test: `tests/regressions/test_snapshot_lists_a_views_dropped_column.py`
- Known issue: After `DROP COLUMN`, a snapshot's catalog can still list that column and its comment for a view over the table, although the gateway does not. Queries of the view are right. Create the view again.

## Symptom

A view selected all columns of a table. After `DROP COLUMN` and a query of the view, the gateway's `duckdb_columns()` had one column, and that of the next snapshot had two, with or without a failover.
The test passes on 0.3.0, so this is a regression.

The author of the [checkpoint of DROP COLUMN](replay-drops-updates-after-add-column.md) recorded it in [wal-replay.md](../wal-replay.md), and added an `INSERT` to `test_dropped_column_of_a_view_stays_dropped`. This test has the original statements.

## Cause

The ALTER's checkpoint stores the view's old columns. A query refreshes them only in memory, and DuckDB writes no checkpoint while its WAL is empty.

## Fix

Not attempted yet. Suggested: before the checkpoint of an `ADD COLUMN` or `DROP COLUMN`, bind the views whose text names that table. Binding every view pauses writes for up to 1 s.

## Cost

Not measured.
