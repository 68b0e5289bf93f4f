# A `table.*` in a subquery of a partitioned write has two internal columns

- Id: new
- Section: writes
- Rank: 2
- Status: fixed
- Found by: a model that tested the fixes of writes
- Test: `tests/regressions/test_partitioned_update_sees_internal_columns.py`

## Symptom

`UPDATE shipments SET note = (SELECT to_json(stored) FROM (SELECT shipments.*) AS stored)` stores `__pagelayer_number` and `__pagelayer_row_id` in each value. `EXISTS (SELECT shipments.* EXCEPT ...)` fails to bind.
Both work in release 0.3.0. This is a regression of [partitioned-merge-evaluates-its-source-twice](partitioned-merge-evaluates-its-source-twice.md).

## Cause

`store_rows` (crates/engine/src/writer/partition/changes.rs) adds both columns to the relation that has the alias of the table, and `expands_columns` skips subqueries.

## Fix

A statement with `alias.*` in its expressions runs on the staging table, which has no internal column. `SET c = ()` is no longer read as `DEFAULT`.

## Cost

Such a statement rewrites the whole table. Not measured.
