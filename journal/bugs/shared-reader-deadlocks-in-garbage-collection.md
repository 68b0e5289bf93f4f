# `SharedReader` deadlocks if the garbage collector returns a connection

- Id: clients-24
- Section: clients
- Rank: 2
- Status: fixed
- Found by: a model that tested the mount
- Test: `tests/regressions/test_shared_reader_deadlocks_in_garbage_collection.py`

## Symptom

Requests that each drop a connection stop for good once a collection starts inside `connect()`.

## Cause

`release_connection` (clients/python/src/pagelayer/shared_reader.py) takes a lock that is not reentrant, and the collector can call it while the same thread holds that lock.

## Fix

A release appends to a queue, and cleans up only if the lock is free. Each holder of the lock processes that queue afterwards.

## Cost

An unused instance may be closed by another thread, just after `close()` has returned.
