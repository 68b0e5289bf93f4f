# A cursor WITH HOLD is accepted, and lost

- Id: answers-36
- Section: answers
- Rank: 3
- Status: open
- Found by: a model that tested the PostgreSQL port and access control
- Test: `tests/regressions/test_cursor_with_hold_is_lost.py`
- Known issue: On the PostgreSQL port, `DECLARE ... WITH HOLD` succeeds, but the cursor is gone once no transaction is open. Declare and fetch it inside one transaction.

## Symptom

With autocommit, psycopg's named cursor with `withhold=True` fails at its first use.

## Cause

crates/frontend/src/postgres/command.rs ignores the options before FOR, and connection.rs clears every portal when the connection is idle.

## Fix

Not attempted yet. Keep such portals, or refuse the option with SQLSTATE 0A000.

## Cost

Not measured.
