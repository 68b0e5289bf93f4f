# ROLLBACK does not undo SET on the PostgreSQL port

- Id: answers-18
- Section: answers
- Rank: 2
- Status: open
- Found by: a model that tested the documented limitations
- Test: `tests/regressions/test_rollback_keeps_postgres_setting.py`
- Known issue: On the PostgreSQL port, ROLLBACK does not undo `SET`, so a pooled connection's next user can get the previous user's time zone. Use `SET LOCAL` in transactions.

## Symptom

After `SET TIME ZONE 'Asia/Tokyo'` and a rollback, the next query's date is a day late. PostgreSQL documents that a rollback undoes SET.

## Cause

Not traced.

## Fix

Not attempted yet. Restore the settings at a rollback, as for SET LOCAL.

## Cost

Not measured.
