# In a transaction, `now()` in an attached view is the time of an earlier transaction

- Id: new
- Section: clients
- Rank: 2
- Status: fixed
- Found by: a model that tested the clients and connectors
- Test: `tests/regressions/test_attached_view_reads_an_earlier_transactions_time.py`

## Symptom

One transaction inserts into an attached table, or calls `now()` in a local statement. Each later transaction that reads an attached view with `now()` gets that first transaction's time, however old, until the connection runs a local statement with autocommit. A SQLAlchemy connection runs none. Without an earlier transaction, the view has the local statement's own time instead of the transaction's.

## Cause

`Clock.prepare_statement` (clients/python/src/pagelayer/dbapi/clock.py:17-31) hides the clock functions behind temporary macros with constant values. It drops them only with autocommit, and renews them only if the statement's own text names a clock function (router.py `_reads_clock`), which a view's definition escapes.

## Fix

The clock's macros belong to one transaction, and are dropped before the first local statement of any other. A statement counts as reading the clock if it uses an attached view or macro whose definition, directly or through others, names a clock function. Counting every attached read would have opened the gateway's transaction, and started its idle time, for plain local reads.

## Cost

One scan of the local catalog after each ATTACH or attached view definition; not measured.
