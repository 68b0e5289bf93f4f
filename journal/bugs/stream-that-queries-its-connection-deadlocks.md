# A stream that queries the connection that reads it deadlocks

- Id: new
- Section: clients
- Rank: 2
- Status: open
- Found by: a model that tested the fixes of the Python package
- Test: `tests/regressions/test_stream_that_queries_its_connection_deadlocks.py`
- Known issue: A statement of `pagelayer.connect` hangs if it reads a pyarrow `Scanner` or an `__arrow_c_stream__` object whose generator calls the same connection. Use a `cursor()` in the generator.

## Symptom

`INSERT INTO t FROM source` never returns. With 0.3.0 it stores all rows.

## Cause

[The fix for shared connections](shared-connection-loses-writes.md) refuses a concurrent call only if the statement reads a `RecordBatchReader` (`Router._prepare_locally`). With any other stream, a thread of DuckDB waits for the lock that its own statement holds.

## Fix

Not attempted yet. Take every object for a stream, except the known types that are in memory.

## Cost

Not measured.
