# A percentile of a bare cast to `numeric` is truncated to the operand's scale

- Id: new
- Section: answers
- Rank: 2
- Status: fixed
- Found by: a model that tested the fixes of the query service's reuse and its PostgreSQL port
- Test: `tests/regressions/test_percentile_of_numeric_cast_is_truncated.py`

## Symptom

`percentile_cont(0.5) WITHIN GROUP (ORDER BY id::numeric)` of 1 and 2 is 1, and 1.5 in PostgreSQL. `median`, `quantile_cont` and `mad` are truncated too.
0.3.0 does the same: it is a variant that [the fix of the cast](numeric-cast-rounds-other-values.md) misses.

## Cause

`TO_DECIMAL` (crates/frontend/src/postgres/casts.rs) keeps the operand's scale, which is 0 for an integer. DuckDB interpolates in the argument's type, so the plan has no cast that the check could see.

## Fix

If a statement has a bare cast to `numeric` anywhere, the argument of each `percentile_cont`, `quantile_cont`, `median` and `mad` passes through a lambda that converts a DECIMAL to DOUBLE and keeps every other type (`DECIMAL_TO_DOUBLE`).
DuckDB chooses by the bound type. The first fix guessed the type from the text, which missed subqueries and CASE, and [broke timestamps](median-of-timestamp-arithmetic-fails.md).

## Cost

In such a statement, the median of any decimal is a `double precision`. Speed not measured.
