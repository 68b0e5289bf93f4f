# With two full storage nodes, an added node gets no page

- Id: availability-3
- Section: availability
- Rank: 2
- Status: open
- Found by: a model that tested the storage nodes
- Test: `tests/regressions/test_full_nodes_block_rebalancing.py`
- Known issue: If two storage disks fill and the metadata leader then changes, added nodes get no pages, `node add` and `node remove` never end, and writes stay refused. Add nodes before disks fill, or free space on the full ones.

## Symptom

Two of three disks filled, and the metadata leader restarted. Two added nodes got no page, and writes and seals stayed refused.

## Cause

A full node lacks the newest pages and cannot fetch them, so a new leader sees it as `Repairing` for ever. `move_replica` (crates/metadata/src/state/placement.rs) moves a replica only if both others are `CaughtUp`.

## Fix

Not attempted yet. Suggested: allow a move whose source is up. The source keeps its pages as surplus until all three assigned nodes confirm them.

## Cost

Not measured.
