# `close()` and the exit of a process wait for the statement of another thread

- Id: new
- Section: clients
- Rank: 2
- Status: open
- Found by: a model that tested the fixes of the Python package
- Test: `tests/regressions/test_close_waits_for_another_threads_statement.py`
- Known issue: While another thread runs a statement on a `pagelayer.connect` connection or a `Writer`, `close()` waits for it. So does the exit of a process with such a connection. Call the connection's `interrupt()` first.

## Symptom

A daemon thread runs a long query, and the main thread ends or leaves its `with` block. The process still ran after 25 s. With 0.3.0 it exits, and DuckDB interrupts the query.

## Cause

The locks of [the fix for shared connections](shared-connection-loses-writes.md). `Writer.close` and `Connection.close` take them without cancelling the running call, and a finalizer closes each session at the exit.

## Fix

Not attempted yet. Request the `Cancellation` of the running call while `close` waits for its lock.

## Cost

Not measured.
