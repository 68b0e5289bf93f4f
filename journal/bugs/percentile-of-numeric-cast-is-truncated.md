# A percentile of a bare cast to `numeric` is truncated to the operand's scale

- Id: new
- Section: answers
- Rank: 2
- Status: open
- Found by: a model that tested the fixes of the query service's reuse and its PostgreSQL port
- Test: `tests/regressions/test_percentile_of_numeric_cast_is_truncated.py`
- Known issue: On the PostgreSQL port, `median`, `percentile_cont` and `mad` keep only the decimal places of `x` if `x::numeric` is in a subquery, CASE or most functions: the median of 1 and 2 is 1. Cast to `double precision`.

## Symptom

`percentile_cont(0.5) WITHIN GROUP (ORDER BY id::numeric)` of 1 and 2 is 1, and 1.5 in PostgreSQL. `median`, `quantile_cont` and `mad` are truncated too.
0.3.0 does the same: it is a variant that [the fix of the cast](numeric-cast-rounds-other-values.md) misses.

## Cause

`TO_DECIMAL` (crates/frontend/src/postgres/casts.rs) keeps the operand's scale, which is 0 for an integer. DuckDB interpolates in the argument's type, so the plan has no cast that the check could see.

## Fix

Partly fixed. If the argument of `percentile_cont`, `quantile_cont`, `median` or `mad` is such a cast, or arithmetic, `round` or `coalesce` of one, the port makes it a DOUBLE (`rewrite_interpolation`).

Still open: a cast in a subquery, in CASE or in another function, whose type the text does not show. The check of the plan could refuse every decimal percentile,
but it cannot tell this one from `median(price)` beside a numeric parameter, which has DuckDB's meaning and works on 0.3.0. That was not built.

## Cost

Such a result is a `double precision`, not a `numeric`. Speed not measured.
