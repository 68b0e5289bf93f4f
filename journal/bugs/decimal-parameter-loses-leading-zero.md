# A numeric parameter below 1 prints as `.5`

- Id: answers-40
- Section: answers
- Rank: 3
- Status: fixed
- Found by: a model that tested the PostgreSQL port and access control
- Test: `tests/regressions/test_decimal_parameter_loses_leading_zero.py`

## Symptom

`$1::text` and `'x' || $1` give `.5`. PostgreSQL and a plain literal give `0.5`.

## Cause

crates/frontend/src/postgres/parameters.rs trims the leading zero and chooses DECIMAL(1, 1), which DuckDB prints without it.

## Fix

The type has one integer digit, unless the value needs all 38 digits after the point.

## Cost

None.
