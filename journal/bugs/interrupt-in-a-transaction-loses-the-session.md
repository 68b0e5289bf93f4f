# An interrupt inside a transaction loses the connection's session state

- Id: new
- Section: clients
- Rank: 3
- Status: fixed
- Found by: a model that ran the generated jobs of `tests/clients/jobs` with new seeds
- Test: `tests/regressions/test_interrupt_in_a_transaction_loses_the_session.py`

## Symptom

A connection has a temporary table. Ctrl-C or `interrupt()` stops a running statement of its transaction. After the rollback, every call raises `SessionLostError`, although no gateway has failed. Release 0.3.0 does the same. One generated job, with seed 550, met it when its signal arrived during a request.

## Cause

`Session._call` (clients/python/src/pagelayer/dbapi/session.py) took the driver's own cancellation for a lost gateway, and closed the session.

## Fix

After a requested cancellation, a session with state rolls back on its connection. It is closed only if that fails.

## Cost

If the gateway hangs, that rollback waits for the watchdog. Not measured.
