# A page without a valid copy blocks `node add`, also after the runbook's `restore`

- Id: new
- Section: availability
- Rank: 3
- Status: fixed
- Found by: a model that tested the operator's tools
- Test: `tests/regressions/test_lost_page_blocks_membership_changes.py`

## Symptom

All three copies of one data page were corrupted, which is more than the guarantees assume, and an intact snapshot was restored. `node add` did not end, and `status` advised waiting for the repair. After a restart of the three nodes, a new node got no page at all. With `--retention 3s`, `node add` succeeded once the affected snapshot was deleted and ten more seals had run. With two corrupt copies it succeeds at once. Release 0.3.0 does the same.

## Cause

A node is caught up only with no missing page (crates/metadata/src/service/storage_nodes.rs:153), and an unrepairable page stays missing (`list_missing_pages` in crates/storage/src/reconciliation/pages.rs). `move_replica` (crates/metadata/src/state/placement.rs:135) moves no group that keeps a replica on such a node. From the code, that also stops `node remove` and the re-replication of a lost node's pages; neither was run.

## Fix

A node that cannot fetch a page counts the members that answer without it. If all have, the page is *lost*: it no longer delays a move, and `status` reports `pages_lost` from a new request. Repair keeps asking for it.
A member that is down has not answered, so `node remove` still cannot discard the last copy. If its disk is gone, start it with an empty directory.
A corrupt copy may be [unreadable only for now](transient-read-error-deletes-pages.md), so its node keeps it, and `node remove` of that node waits until it is stopped.

The test's timeout for three corrupt copies was 15 s while it was expected to fail, and is now the 120 s of the other case.

## Cost

Protocol: the method `storage.count_lost_pages`. The first version [hid pages after transient read errors](lost-mark-outlives-read-errors.md).
