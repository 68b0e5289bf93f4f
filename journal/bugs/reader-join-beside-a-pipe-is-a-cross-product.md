# Outside UTC, a reader's statement that names a pipe runs its joins as cross products

- Id: new
- Section: answers
- Rank: 2
- Status: fixed
- Found by: a model that tested the fixes of answers
- Test: `tests/regressions/test_reader_join_beside_a_pipe_is_a_cross_product.py`

## Symptom

`COPY (SELECT count(*) FROM a, b WHERE a.id = b.id AND a.kind IN (SELECT ...)) TO '/dev/stdout'` does not finish, although it has no date or time. The code before the fixes takes 20 ms. `read_csv` of a pipe has the same effect.

## Cause

A statement that names a pipe is not planned, and `_apply_workarounds` (clients/python/src/pagelayer/planner_faults.py) then disables filter pushdown in every time zone but `UTC`.

## Fix

This was a regression. No bind opens the target of COPY TO, so that statement is planned as any other. `Etc/UTC` counts as UTC.
A statement that reads a pipe has no plan. It now loses filter pushdown only if it names a date or timestamp type, or a view, macro, type or generated column that it may use does. That remainder is part of [an open bug](date-filter-makes-a-join-a-cross-product.md).

A test for a zoned column in the catalog was rejected, because the column can be a Parquet file's.

## Cost

Outside UTC, one more scan of the catalog for a statement that reads a pipe.
