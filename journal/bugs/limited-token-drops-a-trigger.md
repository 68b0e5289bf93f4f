# A limited token drops an administrator's trigger

- Id: answers-27
- Section: answers
- Rank: 2
- Status: open
- Found by: a model that tested the PostgreSQL port and access control
- Test: `tests/regressions/test_limited_token_drops_a_trigger.py`
- Known issue: A limited token that drops or replaces a table also removes its triggers, even one that writes to an audit table outside the token's patterns. Do not rely on a trigger to audit such a token.

## Symptom

After `CREATE OR REPLACE TABLE`, the trigger is gone, and the token's inserts leave no audit row. `DROP TRIGGER` and `DROP TABLE ... CASCADE` are refused.

## Cause

crates/engine/src/guard/definition.rs lists dependents only for CASCADE, but DuckDB always drops a table's triggers with it.

## Fix

Not attempted yet. Add the table's triggers to `defined_objects` whenever `is_removal`.

## Cost

Not measured.
