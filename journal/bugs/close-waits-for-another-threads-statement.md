# `close()` and the exit of a process wait for the statement of another thread

- Id: new
- Section: clients
- Rank: 2
- Status: fixed
- Found by: a model that tested the fixes of the Python package
- Test: `tests/regressions/test_close_waits_for_another_threads_statement.py`

## Symptom

A daemon thread runs a long query, and the main thread ends or leaves its `with` block. The process still ran after 25 s. With 0.3.0 it exits, and DuckDB interrupts the query.

## Cause

The locks of [the fix for shared connections](shared-connection-loses-writes.md). `Writer.close` and `Connection.close` take them without cancelling the running call, and a finalizer closes each session at the exit.

## Fix

`run_with_preemption` interrupts the holder of the lock every 50 ms until it gets the lock. A cancelled call of a `Writer` raises `OutcomeUnknownError`, or an ADBC error if it had no effect. A connection's session ends permanently, so that the other thread cannot continue a transaction with autocommit.

`close()` still waits for a commit, and for the check of a commit's key.

## Cost

Not measured.
