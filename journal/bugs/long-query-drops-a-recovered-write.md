# A long query misses a write that a failover has recovered without its commit record

- Id: new
- Section: writes
- Rank: 2
- Status: fixed
- Found by: a model that tested the gateway's commits, from the code; another one reproduced it
- Test: `tests/regressions/test_long_query_drops_a_recovered_write.py`

## Symptom

A gateway died after it had logged the files of an `UPDATE` without a key, and before its commit record. Queries on the next gateway showed the new value.
A long `CREATE OR REPLACE TABLE events AS FROM events` then moved to a second engine, and brought the old value back.

## Cause

Such a write has no commit sequence, so `ensure_checkpointed_snapshot` took the previous term's snapshot for current. From the code, a seal that needs a fork did too (`is_snapshot_current`); that case was not run.

## Fix

Both accept a snapshot only once this term has sealed. Logging a commit record for any trailing file record was rejected: a term that has a commit does not inherit the fences of a replaced snapshot.

## Cost

A long query before a term's first seal waits for one, and that seal may make a fork although nothing was written. Not measured.
