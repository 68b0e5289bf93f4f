# After a restore away from a lost page, no gateway starts while a storage node is down

- Id: new
- Section: availability
- Rank: 2
- Status: fixed
- Found by: a model that tested the fixes of nodes and mounts
- Test: `tests/regressions/test_restored_database_waits_for_lost_page.py`

## Symptom

All copies of a catalog page were corrupted, and an intact snapshot was restored. One storage node and the active gateway were killed. Every term then ended with "recovery did not complete". With all nodes up, the standby served. It also did if it had the page in its cache, so the test restarts the gateway. This is a regression of [slow-restore-forgets-fences](slow-restore-forgets-fences.md).

## Cause

`inherit_facts` (crates/gateway/src/sequencer/replacement.rs) reads the fences of the replaced snapshot without a timeout. While any storage node is down, `SnapshotReader::classify_error` reports a lost page as `Unavailable`, which is retried.

## Fix

A plain timeout was rejected at first: the node that is down may hold a valid copy, and a fenced write could then commit. With [the record of a loss](restore-of-a-damaged-database-forgets-fences.md), skipping the snapshot is safe.
A gateway's first start still waits for the page. After a failed start, it reads for half of the start's timeout, and then records the loss.

## Cost

With a node down, the first term after such a restore starts after about four stall timeouts. If the snapshot was only slow for that long, clients pay the costs of a loss although no page is lost.
