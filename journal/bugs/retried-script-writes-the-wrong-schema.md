# A retried script starts in the schema that its failed attempt selected

- Id: clients-4
- Section: clients
- Rank: 1
- Status: fixed
- Found by: a model that tested the Python package
- Test: `tests/regressions/test_retried_script_writes_the_wrong_schema.py`

## Symptom

After one broken connection, `Writer.execute` returned, and the script's first INSERT was in `archive.scans` instead of `main.scans`.

## Cause

A rollback does not undo `USE`, `SET` or variables. The gateway restored them before its own retries, but not when it returned the error, after which the client retries.

## Fix

The gateway also restores them when an autocommit script fails, and closes the session if it cannot. This covers every client that retries, not only the Python package.

## Cost

A failed script with a setting costs a few more engine statements; not measured. Unlike in DuckDB, such a script leaves no settings.
