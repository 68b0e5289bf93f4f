# An undeclared parameter got a type that changed the result

- Id: answers-5
- Section: answers
- Rank: 1
- Status: fixed
- Found by: a model that tested the PostgreSQL port
- Test: `tests/regressions/test_parameter_type_changes_result.py`

## Symptom

`SELECT id ... UNION ALL SELECT $1` made the column text, so its maximum was '2' instead of 10. `coalesce(sum(price), $1)` rounded 0.004 to 0.00.

## Cause

DuckDB infers no type in a set operation, and unifies the branches to text without an error. Beside a decimal of 38 digits it drops the other value's places.

## Fix

`binding/set_operations.rs` finds the untyped values that are whole columns of a set operation or of VALUES. The probe replaces each by NULL, and compares the parameter with the operation's result column, so DuckDB infers the type.
It reads tokens, because sqlparser lacks some of DuckDB's syntax and has a size limit. A parameter between two `*` has no known position, and is refused with 42P18.
A literal gets the type only if it starts with a number, so that `UNION ALL SELECT 'Total'` keeps working. Literals in arrays, in `lag` and `lead`, and in dollar quotes are typed too.

A statement with a numeric fraction as a parameter gets the check of [the numeric cast](numeric-cast-rounds-other-values.md), and is refused instead of rounded. The exact value would need a cast of the other operand.
Refusing by the inferred type was not tried: it would refuse `sum(price) > $1`, which is exact, and miss `$1 * 2`.

`python -m tests.postgres.differential --common-types` generates these shapes, and its short run fails on 0.3.0.
Of 20,700 such queries none now differs from PostgreSQL 15, and the check for rounding refuses 515.

## Cost

One more description for such a statement on each snapshot, and the check's serializations. Not measured.
