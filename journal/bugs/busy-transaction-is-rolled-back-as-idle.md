# A busy transaction is rolled back as idle

- Id: clients-38
- Section: clients
- Rank: 3
- Status: fixed
- Found by: a model that tested the Python package
- Test: `tests/regressions/test_busy_transaction_is_rolled_back_as_idle.py`

## Symptom

BEGIN, DELETE, an INSERT from a slow Arrow stream and COMMIT fail at every attempt with "it was idle". The test shortens the timeout from 30 s to 3 s.

## Cause

`_upload_source` (clients/python/src/pagelayer/dbapi/router.py) spools the whole source before it sends anything.

## Fix

While a call of the connection runs for longer than 0.5 s in an open transaction without talking to the gateway, a thread sends a constant query every 0.5 s (dbapi/heartbeat.py). Time between calls still counts as idle. That includes the fetch of a local result after `execute` has returned.

## Cost

One thread for each connection with an open transaction. A local source that never ends now keeps its transaction's locks, as an endless statement on the gateway does.
