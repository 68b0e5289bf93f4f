# Threads that share a connection lose and repeat writes

- Id: clients-6
- Section: clients
- Rank: 1
- Status: fixed
- Found by: a model that tested the Python package
- Test: `tests/regressions/test_shared_connection_loses_writes.py`

## Symptom

Of four threads' inserts on one connection, some returned and were stored twice or not at all, some failed and were stored, and the driver aborted the process.

## Cause

Nothing serialized the calls, which share one ADBC statement with its SQL, parameters and idempotency key.

## Fix

A connection and a writer each have a lock, so calls run in turn. Refusing every concurrent call was rejected, because DuckDB runs nearly all of them.
A Python function or stream runs on DuckDB's threads, and would wait for its own statement. So while one may run, a concurrent call raises `ResourceInUseException`, as it does in DuckDB.
The lock at first made a new `Writer` impossible to pickle, which the benchmarks' worker processes showed. It is now left out of the pickled state.

## Cost

One uncontended lock for each call; not measured.
