# A new connection cannot spill while its process has a stale file open

- Id: new
- Section: availability
- Rank: 3
- Status: fixed
- Found by: a model that tested the fixes of nodes and mounts
- Test: `tests/regressions/test_spill_fails_beside_a_stale_file.py`

## Symptom

After `lease revoke`, a process kept a stale connection and opened a new one. In 2 of 4 runs, a query that spills failed with "Failed to create directory". This remained after [reconnect-stays-stale](reconnect-stays-stale.md).

## Cause

`may_have_two_old_instances` (crates/mount/src/namespace.rs) read the database header from one of the process's open files, in hash order. A stale file answers `ESTALE`.

## Fix

The header is read from a file whose lease is live. Stale files still count as instances, so a file that DuckDB 1.5 can open is refused as before.

## Cost

None.
