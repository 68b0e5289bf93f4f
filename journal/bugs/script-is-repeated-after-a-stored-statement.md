# A script whose first INSERT is stored is told to run again

- Id: new
- Section: clients
- Rank: 2
- Status: fixed
- Found by: a model that read the Python package
- Test: `tests/regressions/test_script_is_repeated_after_a_stored_statement.py`

## Symptom

`INSERT; BEGIN; ...; COMMIT` in one call loses its gateway in the transaction. The call raises `TransactionException` with "run it again", so a job that repeats the call stores the first INSERT twice. Likewise, `interrupt()` in a later statement of a script raised a plain `InterruptException`, which means no effect.

## Cause

The [count of a call's effects](lost-session-denies-stored-part-of-a-call.md) changed only `SessionLostError`.

## Fix

If a call has stored a statement, a batch or a transaction, a lost transaction raises `OutcomeUnknownError`, which is no `TransactionException`, and an interruption is an `OutcomeUnknownError` too. A conflict keeps DuckDB's exception, as the same script has in DuckDB.

## Cost

A job that repeats such a script on `TransactionException` now stops in a failover, also if its first statements are idempotent.
