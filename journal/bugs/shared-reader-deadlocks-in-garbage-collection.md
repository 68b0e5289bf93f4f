# `SharedReader` deadlocks if the garbage collector returns a connection

- Id: clients-24
- Section: clients
- Rank: 2
- Status: open
- Found by: a model that tested the mount
- Test: `tests/regressions/test_shared_reader_deadlocks_in_garbage_collection.py`
- Known issue: A `SharedReader` can deadlock for good if a SQLAlchemy connection or session on it is dropped without being closed. Close each one, for example with `with`.

## Symptom

Requests that each drop a connection stop for good once a collection starts inside `connect()`.

## Cause

`release_connection` (clients/python/src/pagelayer/shared_reader.py) takes a lock that is not reentrant, and the collector can call it while the same thread holds that lock.

## Fix

Not attempted yet. Let `release_connection` append to a lock-free queue, and clean up only if a non-blocking acquire succeeds. An `RLock` alone would change `_instances` during its iteration.

## Cost

Not measured.
