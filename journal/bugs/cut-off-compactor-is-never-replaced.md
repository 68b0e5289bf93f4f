# A compacting node that cannot reach the other storage nodes is never replaced

- Id: new
- Section: availability
- Rank: 3
- Status: fixed
- Found by: a model that tested the operator's tools
- Test: `tests/regressions/test_cut_off_compactor_is_never_replaced.py`

## Symptom

One node's connections to the other two storage nodes were dropped. After 25 updates and seals with a retention of 1 s, the chain had 14 layers and each node 680 pages, unchanged for 36 s. Before the cut there were 1 layer and 74 pages. `status` showed no problem, and seals continued. Release 0.3.0 does not compact either.

## Cause

`select_compactor` (crates/storage/src/reconciliation/compaction.rs:40) chooses among the nodes that send heartbeats. That node cannot store two copies of the merged layer. The gateway merges only the newest 4 layers of a full chain.

## Fix

The next node in the order also compacts a database whose merge has been due for 10 s plus 20 µs for each entry (`crates/storage/src/reconciliation/compaction.rs`). That run also scans for garbage. A database without new layers has no due merge, so its garbage waits for the next ones.

## Cost

A merge that is merely that slow runs twice; not measured.
