# The check for rounded decimals refuses queries whose results were exact

- Id: new
- Section: answers
- Rank: 3
- Status: open
- Found by: a model that tested the fixes of the query service's reuse and its PostgreSQL port
- Test: `tests/regressions/test_rounding_check_refuses_exact_results.py`
- Known issue: On the PostgreSQL port, a query with `::numeric` fails with 22003 if a view or `ALL (...)` mixes a sum with a decimal of more places, even if no value would be rounded. Cast both sides to one `numeric(38, s)`.

## Symptom

A regression that [the check](numeric-cast-rounds-other-values.md) admits. `greatest(sum(id)::numeric, 0.01)`, `greatest(round(weight::numeric, 1), 0.01)` and `rate < ALL (SELECT sum(id)::numeric ...)` fail.
On the tested rows, 0.3.0 equals PostgreSQL; on other rows it would round. A view with such a mix also fails `SELECT id FROM the_view WHERE id > $1`, which does not read the rounded column.

## Cause

`check_statement` (crates/engine/src/reader/decimal_rounding.rs) decides by the types of the whole unoptimized plan.

## Fix

If the check finds a rounding cast, the engine adds `+ 0.00` with the needed places to each operand of the enclosing `greatest`, `least`, `coalesce`, CASE or array, or to a column of a set operation (crates/engine/src/reader/decimal_widening.rs).
It checks the new plan, and runs that query under the original column names. No column of a set operation may change from an integer to a decimal, which would change an operator above it, such as `//`. A sum never rounds, and an overflow is an error.

Still open: such a mix in a view or in `< ALL (...)` is refused by its types. The plan has no location inside a view.

## Cost

A query that was refused is planned up to 32 more times, and is not reused. Not measured.
