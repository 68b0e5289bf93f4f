# `table restore` fails on a self-referencing key, or another block size

- Id: availability-43
- Section: availability
- Rank: 3
- Status: fixed
- Found by: a model that tested the operator's tools
- Test: `tests/regressions/test_table_restore_fails_on_valid_snapshots.py`

## Symptom

A hierarchy with one child row could be restored neither in place nor with `--as`. A table of an imported snapshot with `BLOCK_SIZE 16384` could not be restored after a `restore` of an earlier snapshot.

## Cause

`--as` is refused for that table, and in place one INSERT stores all rows, so DuckDB does not find the parents. The gateway's volume serves a pinned snapshot with the current term's geometry.

## Fix

The block size was fixed with [import-refuses-a-small-block-size](import-refuses-a-small-block-size.md).

For a foreign key to the table itself, the second engine computes the longest chain of parents of each row (`table_copy/row_order.rs`), and the restore runs one INSERT for each depth. DuckDB cannot add a foreign key to a filled table.
A chain of more than 1,000 parents is refused with its cause, and so is `--as`, as before.

## Cost

Only for such a table: the second engine runs the recursive query twice; not measured.
