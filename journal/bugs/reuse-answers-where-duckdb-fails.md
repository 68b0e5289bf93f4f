# Reuse answers where DuckDB fails

- Id: answers-20
- Section: answers
- Rank: 2
- Status: fixed
- Found by: a model that tested the documented limitations
- Test: `tests/regressions/test_reuse_answers_where_duckdb_fails.py`

## Symptom

DuckDB raises a conversion error. The service's second refresh is incremental, and returns rows.

## Cause

The analysis inlines the subquery's projection into the CASE, where DuckDB does not evaluate it.

## Fix

The analysis refuses a plan in which CASE, COALESCE or TRY conditionally reads a subquery's expression that can fail (`Expression::may_fail`): a cast from text, a narrowing cast, exact arithmetic, or a listed function such as `strptime`.
The list of functions is not derived from DuckDB, which marks most functions as fallible, so another function that fails can still be skipped.

## Cost

Such a query runs in full. Not measured.
