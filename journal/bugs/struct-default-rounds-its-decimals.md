# On the PostgreSQL port, `lag` rounds the decimals of a struct default without a refusal

- Id: new
- Section: answers
- Rank: 2
- Status: fixed
- Found by: a model that fixed the check for rounded decimals
- Test: `tests/regressions/test_explicit_decimal_cast_is_refused.py`

## Symptom

`lead({'a': amount}, 1, {'a': rate})` rounds `rate` to the scale of `amount`. Without the structs, the query is refused.

## Cause

[The check](numeric-cast-rounds-other-values.md) read the size of a decimal or of a list's items, but not of a struct's fields.

## Fix

It pairs the decimals of a cast's two types at any depth (`pair_decimal_sizes` in crates/engine/src/reader/decimal_rounding.rs).

## Cost

Such a query now fails with 22003. Speed not measured.
