# An autocommit write with a Python function is not retried

- Id: clients-39
- Section: clients
- Rank: 3
- Status: fixed
- Found by: a model that tested the Python package
- Test: `tests/regressions/test_write_with_python_function_is_not_retried.py`

## Symptom

One gateway crash during `INSERT INTO a SELECT python_function(x) FROM b` fails the statement, although the guide promises a retry.

## Cause

`_open_snapshot` (clients/python/src/pagelayer/dbapi/router.py) puts the download and the upload into a transaction of the package's own, which is never repeated.

## Fix

`Router._repeat_after_failover` repeats a statement whose transaction the package opened, up to 8 times, if a failover has ended that transaction for certain. The Python function is then called again. A statement that reads a stream or a pipe is not repeated, because that may have been consumed: it still raises `TransactionException` without an effect.

The same transaction could misreport a write to an attached database: it ended after the local write, so a failover raised "run it again" for a write that had taken effect. It now ends before the local statement runs. An INSERT into an attached table whose `ON CONFLICT` or `RETURNING` reads another stored table than its source now gets one snapshot too.

## Cost

Not measured.
