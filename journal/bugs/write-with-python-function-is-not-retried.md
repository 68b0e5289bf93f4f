# An autocommit write with a Python function is not retried

- Id: clients-39
- Section: clients
- Rank: 3
- Status: open
- Found by: a model that tested the Python package
- Test: `tests/regressions/test_write_with_python_function_is_not_retried.py`
- Known issue: With `pagelayer.connect`, an autocommit write that applies a Python function to a stored table is not retried in a failover, and raises `TransactionException` without an effect. Run it again.

## Symptom

One gateway crash during `INSERT INTO a SELECT python_function(x) FROM b` fails the statement, although the guide promises a retry.

## Cause

`_open_snapshot` (clients/python/src/pagelayer/dbapi/router.py) puts the download and the upload into a transaction of the package's own, which is never repeated.

## Fix

Not attempted yet. Repeat the statement if the package opened the transaction.

## Cost

Not measured.
