# A stream that queries the connection that reads it deadlocks

- Id: new
- Section: clients
- Rank: 2
- Status: fixed
- Found by: a model that tested the fixes of the Python package
- Test: `tests/regressions/test_stream_that_queries_its_connection_deadlocks.py`

## Symptom

`INSERT INTO t FROM source` never returns. With 0.3.0 it stores all rows.

## Cause

[The fix for shared connections](shared-connection-loses-writes.md) refuses a concurrent call only if the statement reads a `RecordBatchReader` (`Router._prepare_locally`). With any other stream, a thread of DuckDB waits for the lock that its own statement holds.

## Fix

Every object counts as a stream, except the in-memory types of NumPy, pandas, Polars and Arrow. So does the argument of `from_arrow`. A registered fsspec filesystem that calls its own connection is not covered, and was not tested.

## Cost

The generator's call raises `ResourceInUseException`, whereas 0.3.0 ran it: it needs a `cursor()`.
