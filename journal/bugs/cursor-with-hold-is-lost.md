# A cursor WITH HOLD is accepted, and lost

- Id: answers-36
- Section: answers
- Rank: 3
- Status: fixed
- Found by: a model that tested the PostgreSQL port and access control
- Test: `tests/regressions/test_cursor_with_hold_is_lost.py`

## Symptom

With autocommit, psycopg's named cursor with `withhold=True` fails at its first use.

## Cause

crates/frontend/src/postgres/command.rs ignores the options before FOR, and connection.rs clears every portal when the connection is idle.

## Fix

Such a portal outlasts the commit of its transaction, and ends with CLOSE, DISCARD ALL, the connection, or the rollback of the transaction that declared it.

## Cost

An open cursor keeps its unread rows, as it does in a transaction.
