# A failed script reports `not_applied` although its first transaction has changed the session

- Id: new
- Section: writes
- Rank: 2
- Status: fixed
- Found by: a model that tested the gateway's commits
- Test: `tests/regressions/test_failed_script_keeps_its_first_transaction.py`

## Symptom

`INSERT INTO staged VALUES (1); BEGIN; INSERT INTO orders FROM staged; COMMIT`, with a temporary table `staged`, timed out as `not_applied`. Its retry stored the row twice. 0.3.0 has the bug too.

## Cause

`Requests::execute` takes a commit sequence as the sign of an earlier commit, and a transaction that changes only the session has none. `SavedSettings` restores only the failed transaction's settings.

## Fix

In a session with state, a failure after the first transaction of a script has the outcome `unknown`. Undoing that transaction was rejected: its temporary rows are committed, and DuckDB keeps them too.

## Cost

The outcome is `unknown` also if the earlier transactions have only read.
