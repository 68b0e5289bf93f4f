# An explicit decimal cast in a macro, a lambda or a reused alias is refused as an implicit one

- Id: new
- Section: answers
- Rank: 3
- Status: open
- Found by: a model that tested the fixes of the query service's reuse and its PostgreSQL port
- Test: `tests/regressions/test_explicit_decimal_cast_is_refused.py`
- Known issue: On the PostgreSQL port, a query with `::numeric` or a numeric parameter fails with 22003 if a macro, a lambda or a reused alias casts to fewer decimal places. Use `round`, or a subquery.

## Symptom

A regression of [the check for rounding](numeric-cast-rounds-other-values.md). `SELECT sum(rate)::DECIMAL(12, 2) AS total, total * 2 FROM orders WHERE rate > $1` with 0.01 fails with "would round".
So do `HAVING total > 0`, a macro `amount::DECIMAL(12, 2)`, a typed macro parameter, a cast in a lambda, and `cast_to_type`. 0.3.0 answers them all.

## Cause

From reading: DuckDB gives an expanded expression the location of its reference, so `is_implicit_cast` (crates/engine/src/reader/decimal_rounding.rs) takes the cast for its operand.

## Fix

Not attempted yet. DuckDB's common type drops places only at a width of 38, so pass casts to a narrower type, except in a recursive query and in `lag` and `lead`.

## Cost

Not measured.
