# Untyped values after a `*` in a set operation are matched with the wrong columns of other branches

- Id: new
- Section: answers
- Rank: 3
- Status: fixed
- Found by: a model that tested the fixes of the PostgreSQL port's pipelines, rounding check and parameter types
- Test: `tests/regressions/test_set_column_is_misaligned_after_star.py`

## Symptom

`SELECT *, $1 FROM ids UNION ALL SELECT id, $2 FROM orders` fails with 42P18, although PostgreSQL and 0.3.0 answer it. It is a regression that [the fix for a parameter after a star](text-parameter-after-star-is-refused.md) misses.
Two variants are silent, on 0.3.0 too. With stars of different widths, `SELECT *, $1, 5 ... UNION ALL SELECT *, $2` makes both integer columns text, so the maximum of 10 and 9 is '9'.
So does the literal in `SELECT *, id, * ... UNION ALL SELECT *, '10', *`, where a parameter is refused.

## Cause

`list_mixed_values` (crates/frontend/src/postgres/binding/set_operations.rs) identifies a column by the item's position from the start and the count of stars. So one column can have two keys, and two columns can have one.
In the first case the probe has only NULLs in the column, and DuckDB infers no type. In the second, the column seems to have only untyped values. A literal with `Column::Unknown` stays text.

## Fix

A value that no expansion follows is keyed by its position from the end, and a branch without an expansion takes that key if another branch has it. That cures the refusal and the stars of different widths.
A literal between two expansions has no position. If it starts with a number and another branch is typed there, it is refused with 42P18, as a parameter is.

## Cost

That literal needs a cast even if its column is text.
