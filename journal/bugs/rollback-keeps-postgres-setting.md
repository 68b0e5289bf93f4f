# ROLLBACK does not undo SET on the PostgreSQL port

- Id: answers-18
- Section: answers
- Rank: 2
- Status: fixed
- Found by: a model that tested the documented limitations
- Test: `tests/regressions/test_rollback_keeps_postgres_setting.py`

## Symptom

After `SET TIME ZONE 'Asia/Tokyo'` and a rollback, the next query's date is a day late. PostgreSQL documents that a rollback undoes SET.

## Cause

`end_transaction` (crates/frontend/src/postgres/session.rs) treated a rollback as a commit, and restored only what SET LOCAL had replaced.

## Fix

The session copies its settings at the start of a transaction and at each savepoint. A rollback, the commit of a failed transaction, a failed script and ROLLBACK TO restore the copy. DuckDB's `SET VARIABLE` is not restored.

## Cost

A transaction keeps its last 256 savepoints, and ROLLBACK TO now refuses an unknown name. Speed not measured.
