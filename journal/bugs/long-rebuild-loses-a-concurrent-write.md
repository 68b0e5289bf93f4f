# A long `CREATE OR REPLACE TABLE AS` or upsert overwrites an acknowledged write

- Id: new
- Section: writes
- Rank: 1
- Status: fixed
- Found by: a model that tested the gateway's commits
- Test: `tests/regressions/test_long_rebuild_loses_a_concurrent_write.py`

## Symptom

While `stock` was rebuilt from `movements`, a job added a movement of 5 and updated `stock` in one transaction. That write was acknowledged first, but `stock` ended as 10 instead of 15. Without a seal the job waits, and the result is 15. 0.3.0 has the bug too.

## Cause

`LongQuery::run` keeps the exclusive locks only if the query reads a locked table. Before the commit, `check_definitions` looks only for redefinitions.

## Fix

The statement always keeps its exclusive locks, as the manual says. A conflict at the commit was rejected: under a steady ingest, a long statement would never succeed.

A test in `tests/test_long_queries.py` expected an update of an upsert's target to pass the lock. It now expects that update to wait, and still checks that the upsert meets the table's rows.

## Cost

Writes to the target of a long upsert or `CREATE TABLE AS` wait for its query, as they do for one that no seal moves.
