# After a restore away from a lost page, no gateway starts while a storage node is down

- Id: new
- Section: availability
- Rank: 2
- Status: open
- Found by: a model that tested the fixes of nodes and mounts
- Test: `tests/regressions/test_restored_database_waits_for_lost_page.py`
- Known issue: If `restore` replaces a snapshot that has lost a page, and a storage node is down, a gateway that starts before the first write may not serve until that node is back. Start all storage nodes before such a restore, and keep them up until a write has committed.

## Symptom

All copies of a catalog page were corrupted, and an intact snapshot was restored. One storage node and the active gateway were killed. Every term then ended with "recovery did not complete". With all nodes up, the standby served. It also did if it had the page in its cache, so the test restarts the gateway. This is a regression of [slow-restore-forgets-fences](slow-restore-forgets-fences.md).

## Cause

`inherit_facts` (crates/gateway/src/sequencer/replacement.rs) reads the fences of the replaced snapshot without a timeout. While any storage node is down, `SnapshotReader::classify_error` reports a lost page as `Unavailable`, which is retried.

## Fix

None. A timeout, or skipping the snapshot once the reachable nodes deny the page, was rejected: the node that is down may hold a valid copy, and a fenced write could then commit. For that reason the earlier fix stays. The fences would need a copy outside the database file, as for [a snapshot that cannot be read](restore-of-a-damaged-database-forgets-fences.md), which was not attempted.

## Cost

None.
