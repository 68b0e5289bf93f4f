# An explicit decimal cast in a macro, a lambda or a reused alias is refused as an implicit one

- Id: new
- Section: answers
- Rank: 3
- Status: open
- Found by: a model that tested the fixes of the query service's reuse and its PostgreSQL port
- Test: `tests/regressions/test_explicit_decimal_cast_is_refused.py`
- Known issue: On the PostgreSQL port, a query with `::numeric` or a numeric parameter fails with 22003 if it passes a macro's or a reused alias's rounding cast to `DECIMAL(38, s)` to a function such as `greatest`. Cast to at most 37 digits.

## Symptom

A regression of [the check for rounding](numeric-cast-rounds-other-values.md). `SELECT sum(rate)::DECIMAL(12, 2) AS total, total * 2 FROM orders WHERE rate > $1` with 0.01 fails with "would round".
So do `HAVING total > 0`, a macro `amount::DECIMAL(12, 2)`, a typed macro parameter, a cast in a lambda, and `cast_to_type`. 0.3.0 answers them all.

## Cause

From reading: DuckDB gives an expanded expression the location of its reference, so `is_implicit_cast` (crates/engine/src/reader/decimal_rounding.rs) takes the cast for its operand.

## Fix

Partly fixed. DuckDB's common type drops places only at a width of 38. So a narrower cast now passes, unless DuckDB could have added it to match another value:
in a later argument that has the decimal type of another argument, in `list_reduce`, or in the recursive branch of a query (`list_adapted_values`).
The plans of about 16,500 calls of DuckDB 2.0.1's functions and operators, with two decimal types and their lists, had a narrower implicit cast only in `lag`, `lead`, `list_resize`, `list_reduce` and recursive queries,
apart from comparisons that cast a number to a list.

A cast to 38 digits passes where DuckDB never adds one that rounds: as a result column, as the only argument of an aggregate, and as an operand of `+`, `-`, `*`, `/`, `<` or `>` (`list_exact_operands`).
It also passes as the first argument of a `coalesce` whose other arguments are constants of at most 18 characters, which cannot cause such a cast.

Still open: an expanded cast to 38 digits elsewhere, as in `coalesce(total, count(*))`. Its node in the plan equals that of an implicit cast, so passing it could round silently.

## Cost

Not measured.
