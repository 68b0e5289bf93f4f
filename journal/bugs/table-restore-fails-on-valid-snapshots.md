# `table restore` fails on a self-referencing key, or another block size

- Id: availability-43
- Section: availability
- Rank: 3
- Status: open
- Found by: a model that tested the operator's tools
- Test: `tests/regressions/test_table_restore_fails_on_valid_snapshots.py`
- Known issue: `table restore` fails for a table with a foreign key to itself. Read the rows from the snapshot, and load them.

## Symptom

A hierarchy with one child row could be restored neither in place nor with `--as`. A table of an imported snapshot with `BLOCK_SIZE 16384` could not be restored after a `restore` of an earlier snapshot.

## Cause

`--as` is refused for that table, and in place one INSERT stores all rows, so DuckDB does not find the parents. The gateway's volume serves a pinned snapshot with the current term's geometry.

## Fix

The block size is fixed, with [import-refuses-a-small-block-size](import-refuses-a-small-block-size.md). The foreign key was not attempted yet; the cause suggests inserting parents before their children.

## Cost

Not measured.
