# A second `commit()` succeeds after the commit of an attached database has failed

- Id: new
- Section: clients
- Rank: 2
- Status: fixed
- Found by: a model that tested the clients and file loads
- Test: `tests/regressions/test_repeated_commit_hides_a_failed_local_commit.py`

## Symptom

A transaction's insert into an attached table conflicts at its commit. The repeated `commit()`, with which the manual says to find the outcome, returned without an error.

## Cause

The session counted the transaction as committed once the gateway's part was, and a local `commit()` without a transaction does nothing.

## Fix

The local error is kept as the commit's error until the next statement.

## Cost

None.
