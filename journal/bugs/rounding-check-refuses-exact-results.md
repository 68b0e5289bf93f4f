# The check for rounded decimals refuses queries whose results were exact

- Id: new
- Section: answers
- Rank: 3
- Status: open
- Found by: a model that tested the fixes of the query service's reuse and its PostgreSQL port
- Test: `tests/regressions/test_rounding_check_refuses_exact_results.py`
- Known issue: On the PostgreSQL port, `greatest(sum(id)::numeric, 0.01)` and similar mixes of scales fail with 22003, even if no value would be rounded. Cast both sides to one `numeric(38, s)`.

## Symptom

A regression that [the check](numeric-cast-rounds-other-values.md) admits. `greatest(sum(id)::numeric, 0.01)`, `greatest(round(weight::numeric, 1), 0.01)` and `rate < ALL (SELECT sum(id)::numeric ...)` fail.
On the tested rows, 0.3.0 equals PostgreSQL; on other rows it would round. A view with such a mix also fails `SELECT id FROM the_view WHERE id > $1`, which does not read the rounded column.

## Cause

`check_statement` (crates/engine/src/reader/decimal_rounding.rs) decides by the types of the whole unoptimized plan.

## Fix

No code was written. Three designs were rejected on paper:

- Failing only when a value is rounded does not answer `greatest(sum(id)::numeric, 0.01)`, because DuckDB rounds 0.01 before it compares.
- Running the query again with more places in each bare cast misses `round(weight::numeric, 1)`, whose scale `round` sets, and changes the scale of unrelated columns.
- Casting the wider side needs its location. The plan has only that of the rounded operand, and none inside a view.

Suggested: find the siblings of the rounded operand in the syntax tree, cast them to its scale, and check the new plan again. An overflow would then be an error.

## Cost

Not measured.
