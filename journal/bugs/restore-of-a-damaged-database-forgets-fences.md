# A restore forgets the fences if the replaced snapshot cannot be read

- Id: new
- Section: writes
- Rank: 2
- Status: open
- Found by: a model that checked the changed tests and the fixed entries
- Test: `tests/regressions/test_restore_of_a_damaged_database_forgets_fences.py`
- Known issue: If `restore` replaces a snapshot that cannot be opened, as after the loss of all copies of a page, a delayed write can commit although its retry was answered `unused`. Stop the writers and their proxies before such a restore.

## Symptom

A retry got `unused`. All copies of a catalog page were corrupted, the gateways restarted, and an earlier snapshot was restored. The first attempt was then not refused. Without the restart, it was.

## Cause

`inherit_facts` (crates/gateway/src/sequencer/replacement.rs) reads the fences from the replaced snapshot, and continues without them if that fails. This remains after [an earlier fix](restore-forgets-sessions-and-fences.md).

## Fix

None. Failing the term would make the damaged database impossible to restore. The fences would need a copy outside the database file, which was not attempted.

## Cost

None.
