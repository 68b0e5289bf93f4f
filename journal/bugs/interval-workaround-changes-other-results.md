# The workaround for equal intervals repeats rows in a trigger's MERGE, and checks other columns again

- Id: new
- Section: writes
- Rank: 2
- Status: fixed
- Found by: a model that tested the gateway's writes and the storage nodes
- Test: `tests/regressions/test_interval_workaround_changes_other_results.py`

## Symptom

`UPDATE legs SET weight = 2` left 11 rows in a table of 10, if `legs` had an `INTERVAL` column and a trigger with a `MERGE` of two `WHEN MATCHED` actions. An update of an `INTERVAL` failed on `CHECK (departure >= now())`.
Release 0.3.0 has neither fault. Both are regressions of [update-to-an-equal-interval-is-lost](update-to-an-equal-interval-is-lost.md).

## Cause

For a trigger or `RETURNING`, DuckDB sets every column, so the plan seemed to update the interval. The workaround then deleted and inserted the rows of every update in the plan, and only the statement's own text was searched for such a `MERGE`. An insert evaluates every `CHECK`.

## Fix

A column that the binder sets to its own value no longer counts, and such a `MERGE` is found in the plan. On a table whose checks are all on other columns, an `UPDATE` or `MERGE` stays in place, after the two updates that cancel out.

An upsert, a statement with a volatile expression, a partitioned table, and a table with a `CHECK` on the interval itself still evaluate the other checks. The two updates would take the whole table, or could fail themselves.

[What remains of this](interval-update-checks-other-columns.md) is open.

## Cost

Such a statement evaluates its filter twice. Not measured.
