# A text parameter after a `*` in a set operation is refused

- Id: new
- Section: answers
- Rank: 3
- Status: open
- Found by: a model that tested the fixes of the query service's reuse and its PostgreSQL port
- Test: `tests/regressions/test_text_parameter_after_star_is_refused.py`
- Known issue: On the PostgreSQL port, `SELECT *, name FROM a UNION ALL SELECT *, $1 FROM b` fails with 42P18 if the driver declares no type. Write `$1::text`.

## Symptom

A regression that [its fix](parameter-type-changes-result.md) documents. PostgreSQL and 0.3.0 answer `SELECT *, name FROM orders UNION ALL SELECT *, $1 FROM orders` with a string from psycopg. Now it fails with 42P18.

## Cause

`list_mixed_values` (crates/frontend/src/postgres/binding/set_operations.rs) gives the parameter `Column::Unknown`, and `infer_types` chooses no type for it.

## Fix

Not attempted yet. Count the position from the end of the described columns if no `*` follows. Or accept text if the result types are the same with NULL and with text.

## Cost

Not measured.
