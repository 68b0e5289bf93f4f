# On the PostgreSQL port, `DECIMAL '0.087226'` is rounded to three places

- Id: new
- Section: answers
- Rank: 2
- Status: fixed
- Found by: a model that tested the clients and connectors
- Test: `tests/regressions/test_postgres_typed_literal_and_public_schema.py`

## Symptom

`rate = DECIMAL '0.087226'` matches no row, and `timestamptz '2026-07-01 10:00:00 BST'` is 5 hours off. The same texts with `::` are right.

## Cause

`create_edit` (crates/frontend/src/postgres/casts.rs) rewrote `::` and `CAST`, but not `type 'text'`.

## Fix

That form is rewritten as a cast, except for intervals, whose units can follow the text.

## Cost

None expected. Not measured.
