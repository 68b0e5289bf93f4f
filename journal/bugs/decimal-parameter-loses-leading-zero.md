# A numeric parameter below 1 prints as `.5`

- Id: answers-40
- Section: answers
- Rank: 3
- Status: open
- Found by: a model that tested the PostgreSQL port and access control
- Test: `tests/regressions/test_decimal_parameter_loses_leading_zero.py`
- Known issue: On the PostgreSQL port, a numeric parameter below 1 becomes text without its leading zero, such as `.5`, so a text comparison misses. Cast it to `numeric(p, s)` with an integer digit first.

## Symptom

`$1::text` and `'x' || $1` give `.5`. PostgreSQL and a plain literal give `0.5`.

## Cause

crates/frontend/src/postgres/parameters.rs trims the leading zero and chooses DECIMAL(1, 1), which DuckDB prints without it.

## Fix

Not attempted yet. Keep one integer digit where it fits.

## Cost

Not measured.
