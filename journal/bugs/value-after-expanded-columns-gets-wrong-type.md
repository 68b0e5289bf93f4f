# A value after `max(COLUMNS(...))` or `unnest` in a set operation gets another column's type

- Id: new
- Section: answers
- Rank: 2
- Status: fixed
- Found by: a model that tested the fixes of the PostgreSQL port's pipelines, rounding check and parameter types
- Test: `tests/regressions/test_value_after_expanded_columns_gets_wrong_type.py`

## Symptom

A regression of [the types in set operations](parameter-type-changes-result.md). `SELECT id, quantity, name FROM orders UNION ALL SELECT max(COLUMNS('^(id|quantity)$')), '007' FROM orders` silently returns '7'. 0.3.0 returns '007'.
A parameter does the same, also after `unnest` of a struct. The parameter 'total' fails as a BIGINT.
With the quoted name in `SELECT *, $1, "unnest"(s)`, the position from the end is wrong in the same way.

## Cause

`list_mixed_values` (crates/frontend/src/postgres/binding/set_operations.rs) counts only `Item::Star` before a value. After an `Item::Expandable`, the value gets `Column::Position` as if that item were one column.
`is_expanding_call` matches no quoted name.

## Fix

`unnest` and a nested `COLUMNS`, also with a quoted name, count as expansions like a star, so a later value has its position from the end.

## Cost

None.
