# A recurring filter on `date_trunc` with a CASE as its bound matches the repeated hour

- Id: new
- Section: answers
- Rank: 2
- Status: fixed
- Found by: a model that tested the fixes of time zones
- Test: `tests/regressions/test_recurring_optional_hour_filter.py`

## Symptom

A query service answered 4, then 8 and 8.

## Cause

`has_truncation_bound` (`crates/analysis/src/bounds.rs`) requires an operand without a column, but DuckDB first removes the CASE's other branches.

## Fix

A CASE or COALESCE whose first operand can become constant counts as a bound.

## Cost

Outside UTC, such a comparison gets no incremental refresh.
