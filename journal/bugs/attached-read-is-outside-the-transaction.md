# A transaction's reads of an attached database have no snapshot, so a concurrent update is lost

- Id: new
- Section: clients
- Rank: 2
- Status: fixed
- Found by: a model that tested the clients and connectors
- Test: `tests/regressions/test_attached_read_is_outside_the_transaction.py`

## Symptom

Cursor A begins and reads a counter in an attached file. Cursor B increments it. A writes its value plus one, and commits. DuckDB fails A with a conflict. With the package both commits return, and the counter has grown by 1 instead of 2. Two reads in one transaction can likewise give different rows.

## Cause

`Router.run` (clients/python/src/pagelayer/dbapi/router.py:96-97) begins the local transaction only for a statement with a target. Earlier reads of the attached database run with autocommit, so the local snapshot starts at the first write.

## Fix

`Router._prepare_locally`, which each local statement and each upload passes, begins the local transaction if the statement reads an attached database inside the user's transaction. A rollback of that transaction also undoes a later ATTACH, so the list of attached databases is then read again.

## Cost

Not measured.
