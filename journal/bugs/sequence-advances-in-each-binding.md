# `range(nextval('s'))` stores other rows than DuckDB

- Id: writes-37
- Section: writes
- Rank: 2
- Status: fixed
- Found by: a model that tested the documented limitations
- Test: `tests/regressions/test_sequence_advances_in_each_binding.py`

## Symptom

`CREATE TABLE numbers AS FROM range(nextval('s'))` stores 3 rows; DuckDB stores 1.

## Cause

Inferred: the gateway binds the statement several times (crates/engine/src/guard/mod.rs), and each binding advances the sequence.

## Fix

The statement is refused if the binder would evaluate `nextval` and it reaches `range`, `generate_series`, `repeat` or `repeat_row`. To find that out without advancing the sequence, the guard shadows `nextval` with a temporary macro that raises an error, and binds the statement once.
That covers macros and views, and leaves `SELECT nextval('s') FROM range(9)` and `range((SELECT nextval('s')))` alone. `FROM unnest([nextval('s')])` is still accepted, because it only skips values.
The macro does not shadow a call that is written as `system.main.nextval`, and a `PIVOT` without an `IN` list is not bound.

## Cost

Three more calls in the analysis of a statement that names both functions. Not measured.
