# A script with a temporary table fails with `session_lost` after a conflict, although it has no session

- Id: new
- Section: availability
- Rank: 3
- Status: fixed
- Found by: a model that tested the fixes of commits, keys and restores
- Test: `tests/regressions/test_script_with_temporary_table_is_not_retried.py`

## Symptom

Two jobs posted a script to `/v1/sql` without a session. It creates a temporary table, inserts the rows that a keyed table lacks, and drops the temporary table. One job got `session_lost`.
0.3.0 retries the script, and both succeed, so this is a regression of [failed-commit-is-repeated.md](failed-commit-is-repeated.md). With 4 jobs and no sleep in the script, 4 of 100 requests got that error.

With a plain INSERT of a duplicate key, `session_lost` also replaces the constraint error.

## Cause

`Transaction::commit` (`crates/gateway/src/sequencer/transaction/engine_transaction.rs`) turns each failed commit with `writes_temporary_objects` into `SessionLost`, which is not retried.
A request without a session, or in a session that had no state before it, has nothing to lose.

## Fix

If the session had no state before the write, a failed commit replaces its connection and keeps its error. A retry runs on the new connection, and the session stays usable.

With autocommit off, the session is still lost: settings outlive a rollback, so a new connection would silently undo the client's `USE`.

## Cost

One new engine connection for each such failure. Speed: not measured.
