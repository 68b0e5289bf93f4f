# A text parameter after a `*` in a set operation is refused

- Id: new
- Section: answers
- Rank: 3
- Status: fixed
- Found by: a model that tested the fixes of the query service's reuse and its PostgreSQL port
- Test: `tests/regressions/test_text_parameter_after_star_is_refused.py`

## Symptom

A regression that [its fix](parameter-type-changes-result.md) documents. PostgreSQL and 0.3.0 answer `SELECT *, name FROM orders UNION ALL SELECT *, $1 FROM orders` with a string from psycopg. Now it fails with 42P18.

## Cause

`list_mixed_values` (crates/frontend/src/postgres/binding/set_operations.rs) gives the parameter `Column::Unknown`, and `infer_types` chooses no type for it.

## Fix

If no `*`, `COLUMNS` or `unnest` follows the value, its position counts from the end. The probe compares it with that field of the operation's row, and DuckDB computes the number of columns when it binds.
So the value has the type of the other branches, whether that is text or not. Between two such expansions its position is unknown, and a parameter still needs a cast, as the manual says.

## Cost

No further description. Not measured.
