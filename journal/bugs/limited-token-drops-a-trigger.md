# A limited token drops an administrator's trigger

- Id: answers-27
- Section: answers
- Rank: 2
- Status: fixed
- Found by: a model that tested the PostgreSQL port and access control
- Test: `tests/regressions/test_limited_token_drops_a_trigger.py`

## Symptom

After `CREATE OR REPLACE TABLE`, the trigger is gone, and the token's inserts leave no audit row. `DROP TRIGGER` and `DROP TABLE ... CASCADE` are refused.

## Cause

crates/engine/src/guard/definition.rs lists dependents only for CASCADE, but DuckDB always drops a table's triggers with it.

## Fix

A statement that drops or replaces a table lists the table's triggers among its defined objects, so a limited token is refused. An ingest in mode `replace` is checked as a `DROP TABLE`.

## Cost

Not measured.
