# In a transaction, `now()` in an attached view is the time of an earlier transaction

- Id: new
- Section: clients
- Rank: 2
- Status: open
- Found by: a model that tested the clients and connectors
- Test: `tests/regressions/test_attached_view_reads_an_earlier_transactions_time.py`
- Known issue: In a transaction of `pagelayer.connect`, `now()` or `current_date` inside a view of an attached file can be the time of an earlier transaction. Call `now()` in the statement itself too.

## Symptom

One transaction inserts into an attached table, or calls `now()` in a local statement. Each later transaction that reads an attached view with `now()` gets that first transaction's time, however old, until the connection runs a local statement with autocommit. A SQLAlchemy connection runs none. Without an earlier transaction, the view has the local statement's own time instead of the transaction's.

## Cause

`Clock.prepare_statement` (clients/python/src/pagelayer/dbapi/clock.py:17-31) hides the clock functions behind temporary macros with constant values. It drops them only with autocommit, and renews them only if the statement's own text names a clock function (router.py `_reads_clock`), which a view's definition escapes.

## Fix

Not attempted yet. Drop the macros when a transaction ends, and treat any read of an attached view or macro as a read of the clock.

## Cost

Not measured.
