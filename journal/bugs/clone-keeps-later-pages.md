# A clone keeps its parent's later pages for ever

- Id: availability-37
- Section: availability
- Rank: 3
- Status: fixed
- Found by: models that tested the storage nodes and tested the mounts
- Test: `tests/regressions/test_clone_keeps_later_pages.py`

## Symptom

Two databases of one row kept hundreds of MiB on the storage nodes, and no report named a holder.

## Cause

The clone inherits a merged layer with a `ceiling`. Storage nodes keep every page that the layer names, but `measure_garbage` (crates/client/src/compaction.rs) skips the entries above the ceiling, so the clone's chain is never merged.

## Fix

`measure_garbage` counts the pages above a layer's ceiling as garbage, so the clone's chain is merged without them.

Not ported: `clone_holds_later_pages`, which shows the same cause with `DROP TABLE` in over two minutes, and passes too.

## Cost

Such a clone rewrites its index once, also while its parent still needs the pages; not measured.
