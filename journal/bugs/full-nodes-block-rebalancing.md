# With two full storage nodes, an added node gets no page

- Id: availability-3
- Section: availability
- Rank: 2
- Status: fixed
- Found by: a model that tested the storage nodes
- Test: `tests/regressions/test_full_nodes_block_rebalancing.py`

## Symptom

Two of three disks filled, and the metadata leader restarted. Two added nodes got no page, and writes and seals stayed refused.

## Cause

A full node lacks the newest pages and cannot fetch them, so a new leader sees it as `Repairing` for ever. `move_replica` (crates/metadata/src/state/placement.rs) moves a replica only if both others are `CaughtUp`.

## Fix

The leader tells a full node that lacks pages (`NodeHealth::Full`) from one that is repairing. It gets no group, and a group with two of them moves one replica if the third has caught up. The source keeps its pages as surplus until the three assigned nodes confirm them.
Allowing every move whose source is up was not chosen, because only full nodes cannot catch up by waiting.

## Cost

None measured. No protocol change: the heartbeat already had the free space.
