# `commit()` returns, but has rolled back inserts that DuckDB commits

- Id: clients-8
- Section: clients
- Rank: 1
- Status: fixed
- Found by: a model that tested the Python package
- Test: `tests/regressions/test_commit_returns_after_a_rollback.py`

## Symptom

A transaction skipped a record whose parameter could not be converted. `commit()` returned, and the table was empty.

## Cause

Every `ProgrammingError` or `DataError` of `execute` counted as one that fails DuckDB's transaction too, after which COMMIT rolls back silently. DuckDB converts parameters before the statement starts.

## Fix

COMMIT rolls back silently only after an error with one of DuckDB's messages. With parameters, that error must also come from the gateway. After any other, including the gateway's own refusals, it raises `TransactionException`.

## Cost

After a local error of a statement with parameters, `commit()` may raise an error where DuckDB rolls back silently.
