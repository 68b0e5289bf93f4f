# A MERGE into a partitioned table evaluates a source function's arguments twice, and inserts a matching row again

- Id: new
- Section: writes
- Rank: 2
- Status: open
- Found by: a model that tested the fixes of writes to partitioned tables
- Test: `tests/regressions/test_partitioned_merge_repeats_function_arguments.py`
- Known issue: A MERGE into a partitioned table can miss a matching row and insert it again, if its source is a call such as `unnest([nextval('s')])` or `range(...)` with a volatile argument. Store the source in a temporary table first.

## Symptom

`MERGE INTO shipments USING unnest([nextval('ids')]) AS source(id) USING (id)` inserts a second row with an existing id, instead of updating the first. `range`, `generate_series` and `repeat` do the same with `random()`.
Release 0.3.0 has this fault. [Storing the source](partitioned-merge-evaluates-its-source-twice.md) fixed it, and [the fix for function columns](partitioned-merge-loses-function-columns.md) brought it back.

## Cause

`list_unrepeatable_operands` (crates/engine/src/partition/sources.rs) does not store a call of one of `REPEATABLE_FUNCTIONS`. The binder evaluates constant arguments, so the plan shows no volatile function,
and the query for the staged rows gets other values than the `MERGE`.

## Fix

Not attempted yet. Suggested: if the arguments call a function, store the operand or stage all rows, as for a subquery.

## Cost

Not measured.
