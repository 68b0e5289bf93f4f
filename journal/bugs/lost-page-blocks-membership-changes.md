# A page without a valid copy blocks `node add`, also after the runbook's `restore`

- Id: new
- Section: availability
- Rank: 3
- Status: open
- Found by: a model that tested the operator's tools
- Test: `tests/regressions/test_lost_page_blocks_membership_changes.py`
- Known issue: While a retained snapshot has a page without a valid copy, its storage nodes stay "catching up" and `node add` never ends, also after `restore`. Untag the affected snapshots, and wait until they are deleted and compacted.

## Symptom

All three copies of one data page were corrupted, which is more than the guarantees assume, and an intact snapshot was restored. `node add` did not end, and `status` advised waiting for the repair. After a restart of the three nodes, a new node got no page at all. With `--retention 3s`, `node add` succeeded once the affected snapshot was deleted and ten more seals had run. With two corrupt copies it succeeds at once. Release 0.3.0 does the same.

## Cause

A node is caught up only with no missing page (crates/metadata/src/service/storage_nodes.rs:153), and an unrepairable page stays missing (`list_missing_pages` in crates/storage/src/reconciliation/pages.rs). `move_replica` (crates/metadata/src/state/placement.rs:135) moves no group that keeps a replica on such a node. From the code, that also stops `node remove` and the re-replication of a lost node's pages; neither was run.

## Fix

A design without a change of protocol was worked out, and not built: a node would omit from its count the pages that every node has denied. `status` would then lose its only sign of those pages, and `node remove` could discard a copy that is only [unreadable for now](transient-read-error-deletes-pages.md).
A second count needs a new heartbeat method. Suggested: count the pages that no node can supply separately, report them as a problem of their own, and let them block no move.

## Cost

Not measured.
