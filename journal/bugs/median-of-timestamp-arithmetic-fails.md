# The median of a timestamp fails if its expression has a bare cast to `numeric`

- Id: new
- Section: answers
- Rank: 3
- Status: fixed
- Found by: a model that tested the fixes of the PostgreSQL port's pipelines, rounding check and parameter types
- Test: `tests/regressions/test_median_of_timestamp_arithmetic_fails.py`

## Symptom

A regression of [the fix for percentiles](percentile-of-numeric-cast-is-truncated.md). `median(day + id::numeric * to_hours(1))` fails with "No function matches ... '*(TIMESTAMP, DOUBLE)'". 0.3.0 answers it.
So do a difference of timestamps and `(interval '1 hour')` in place of `to_hours(1)`.

## Cause

`is_numeric_expression` (crates/frontend/src/postgres/casts.rs) accepts any arithmetic on such a cast without a top-level INTERVAL keyword, and `rewrite_interpolation` multiplies the whole argument by `1::DOUBLE`.

## Fix

The port no longer guesses the argument's type. It converts the argument only if DuckDB binds it as a DECIMAL.

## Cost

Not measured.
