# A MERGE into a partitioned table evaluates a source function's arguments twice, and inserts a matching row again

- Id: new
- Section: writes
- Rank: 2
- Status: fixed
- Found by: a model that tested the fixes of writes to partitioned tables
- Test: `tests/regressions/test_partitioned_merge_repeats_function_arguments.py`

## Symptom

`MERGE INTO shipments USING unnest([nextval('ids')]) AS source(id) USING (id)` inserts a second row with an existing id, instead of updating the first. `range`, `generate_series` and `repeat` do the same with `random()`.
Release 0.3.0 has this fault. [Storing the source](partitioned-merge-evaluates-its-source-twice.md) fixed it, and [the fix for function columns](partitioned-merge-loses-function-columns.md) brought it back.

## Cause

`list_unrepeatable_operands` (crates/engine/src/writer/partition/sources.rs) does not store a call of one of `REPEATABLE_FUNCTIONS`. The binder evaluates constant arguments, so the plan shows no volatile function,
and the query for the staged rows gets other values than the `MERGE`.

## Fix

A table function is left in the statement only if its arguments have no parenthesis. Otherwise the MERGE takes the path that evaluates the whole statement once.

## Cost

Such a MERGE rewrites the whole table, also for a harmless call in the arguments. Not measured.
