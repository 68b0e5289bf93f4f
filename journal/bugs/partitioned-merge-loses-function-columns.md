# A MERGE into a partitioned table cannot bind some columns of a table function

- Id: new
- Section: writes
- Rank: 3
- Status: fixed
- Found by: a model that tested the fixes of writes
- Test: `tests/regressions/test_partitioned_merge_loses_function_columns.py`

## Symptom

`MERGE INTO shipments USING range(1, 3) AS source ON shipments.id = source.range` fails if the table has two partitions. So do `unnest`, `generate_series`, and the hidden column `json` of `json_each`.
All work in release 0.3.0. This is a regression of [partitioned-merge-evaluates-its-source-twice](partitioned-merge-evaluates-its-source-twice.md).

## Cause

`StoredSource::create` (crates/engine/src/writer/partition/sources.rs) copies the source with `SELECT *`. That names a function's only column after the alias, and omits hidden columns.

## Fix

A built-in table function whose arguments decide its rows is not stored (`REPEATABLE_FUNCTIONS` in `partition/sources.rs`).

## Cost

If its arguments have a subquery, the `MERGE` rewrites the whole table. Not measured.
