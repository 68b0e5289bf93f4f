# `table restore` fails on a self-referencing key, or another block size

- Id: availability-43
- Section: availability
- Rank: 3
- Status: open
- Found by: a model that tested the operator's tools
- Test: `tests/regressions/test_table_restore_fails_on_valid_snapshots.py`
- Known issue: `table restore` fails for a table with a foreign key to itself, and from a snapshot whose block size differs from the current one. Read the rows from that snapshot, and load them.

## Symptom

A hierarchy with one child row could be restored neither in place nor with `--as`. A table of an imported snapshot with `BLOCK_SIZE 16384` could not be restored after a `restore` of an earlier snapshot.

## Cause

`--as` is refused for that table, and in place one INSERT stores all rows, so DuckDB does not find the parents. The gateway's volume serves a pinned snapshot with the current term's geometry.

## Fix

Not attempted yet. Suggested: none came with the report. The causes suggest inserting parents before their children, and serving a pinned snapshot with its own geometry.

## Cost

Not measured.
