# After DROP COLUMN, a snapshot's catalog still lists that column for a view

- Id: new
- Section: answers
- Rank: 3
- Status: fixed
- Found by: a model that tested the fixes of the WAL's replay
- Test: `tests/regressions/test_snapshot_lists_a_views_dropped_column.py`

## Symptom

A view selected all columns of a table. After `DROP COLUMN` and a query of the view, the gateway's `duckdb_columns()` had one column, and that of the next snapshot had two, with or without a failover.
The test passes on 0.3.0, so this is a regression.

The author of the [checkpoint of DROP COLUMN](replay-drops-updates-after-add-column.md) recorded it in [wal-replay.md](../wal-replay.md), and added an `INSERT` to `test_dropped_column_of_a_view_stays_dropped`. This test has the original statements.

## Cause

The ALTER's checkpoint stores the view's old columns. A query refreshes them only in memory, and DuckDB writes no checkpoint while its WAL is empty.

## Fix

A commit records the tables that it has altered. Its checkpoint first binds the views that may read them, directly or through other views. `test_dropped_column_of_a_view_stays_dropped` has its original statements again.

As after a recovery, some views keep their old columns until a query binds them and a write follows: those that call a sequence function or do not bind in time, and before storage version 1.5
those that have, or read a view that has, a column comment. Binding those could crash DuckDB's checkpoint.

## Cost

Other statements wait while the views are bound. The checkpoint starts no binding after 1 s, and interrupts each after 1 s. Not measured.
