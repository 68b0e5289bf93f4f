# A busy transaction is rolled back as idle

- Id: clients-38
- Section: clients
- Rank: 3
- Status: open
- Found by: a model that tested the Python package
- Test: `tests/regressions/test_busy_transaction_is_rolled_back_as_idle.py`
- Known issue: With `pagelayer.connect`, a transaction is rolled back as idle if one of its statements reads a local source for longer than `--transaction-idle-timeout`. Load the source into a staging table first.

## Symptom

BEGIN, DELETE, an INSERT from a slow Arrow stream and COMMIT fail at every attempt with "it was idle". The test shortens the timeout from 30 s to 3 s.

## Cause

`_upload_source` (clients/python/src/pagelayer/dbapi/router.py) spools the whole source before it sends anything.

## Fix

Not attempted yet. Keep the transaction alive while a statement's local part runs.

## Cost

Not measured.
