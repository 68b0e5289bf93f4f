# A clone keeps its parent's later pages for ever

- Id: availability-37
- Section: availability
- Rank: 3
- Status: open
- Found by: models that tested the storage nodes and tested the mounts
- Test: `tests/regressions/test_clone_keeps_later_pages.py`
- Known issue: A clone of an older snapshot can keep the pages of its parent's later, deleted snapshots on the storage nodes for as long as it exists. Clone the latest snapshot, or delete the clone.

## Symptom

Two databases of one row kept hundreds of MiB on the storage nodes, and no report named a holder.

## Cause

The clone inherits a merged layer with a `ceiling`. Storage nodes keep every page that the layer names, but `measure_garbage` (crates/client/src/compaction.rs) skips the entries above the ceiling, so the clone's chain is never merged.

## Fix

Not attempted yet. Suggested: count the entries above a ceiling as garbage.

Not ported: `clone_holds_later_pages`, which shows the same cause with `DROP TABLE` in over two minutes.

## Cost

Not measured.
