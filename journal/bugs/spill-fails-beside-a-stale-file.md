# A new connection cannot spill while its process has a stale file open

- Id: new
- Section: availability
- Rank: 3
- Status: open
- Found by: a model that tested the fixes of nodes and mounts
- Test: `tests/regressions/test_spill_fails_beside_a_stale_file.py`
- Known issue: After a mount loses its lease, a new connection can fail to spill with "Failed to create directory" while its process has a stale file of that snapshot open. Close the old connections, or set `temp_directory`.

## Symptom

After `lease revoke`, a process kept a stale connection and opened a new one. In 2 of 4 runs, a query that spills failed with "Failed to create directory". This remained after [reconnect-stays-stale](reconnect-stays-stale.md).

## Cause

`may_have_two_old_instances` (crates/mount/src/namespace.rs) read the database header from one of the process's open files, in hash order. A stale file answers `ESTALE`.

## Fix

None.

## Cost

None.
