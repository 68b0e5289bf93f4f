# A percentile of a bare cast to `numeric` is truncated to the operand's scale

- Id: new
- Section: answers
- Rank: 2
- Status: open
- Found by: a model that tested the fixes of the query service's reuse and its PostgreSQL port
- Test: `tests/regressions/test_percentile_of_numeric_cast_is_truncated.py`
- Known issue: On the PostgreSQL port, `median`, `percentile_cont` and `mad` of `x::numeric` keep only the decimal places of `x`, so the median of 1 and 2 is 1. Cast to `double precision` instead.

## Symptom

`percentile_cont(0.5) WITHIN GROUP (ORDER BY id::numeric)` of 1 and 2 is 1, and 1.5 in PostgreSQL. `median`, `quantile_cont` and `mad` are truncated too.
0.3.0 does the same: it is a variant that [the fix of the cast](numeric-cast-rounds-other-values.md) misses.

## Cause

`TO_DECIMAL` (crates/frontend/src/postgres/casts.rs) keeps the operand's scale, which is 0 for an integer. DuckDB interpolates in the argument's type, so the plan has no cast that the check could see.

## Fix

Not attempted yet. Make the cast a DOUBLE in the argument of these functions, as PostgreSQL's `percentile_cont` does, or refuse their decimal form in the check.

## Cost

Not measured.
