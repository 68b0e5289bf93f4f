# An index chunk without a valid copy stops collection and membership changes

- Id: new
- Section: availability
- Rank: 3
- Status: open
- Found by: a model that read the code for leads
- Test: `tests/regressions/test_lost_index_chunk_stops_reconciliation.py`
- Known issue: If all three copies of an index chunk are lost, `status` reports `pages_lost`, no page is freed, `node add` and `node remove` wait, and `restore` can fail. Restore a backup into a new cluster.

## Symptom

All three copies of a layer's root were corrupted, which is more than the guarantees assume. The restarted storage nodes stayed "catching up" and freed no page, and `status` listed no problem. `restore` of an earlier snapshot failed.

## Cause

A node frees pages, and counts missing ones, only once it has read every layer of every database. `restore` reads the latest snapshot's index to write its difference.

## Fix

`status` now reports `pages_lost`. The rest is open.
Treating the layer as empty was rejected: the chunk may be [unreadable only for now](transient-read-error-deletes-pages.md), and the pages below it would then be freed, or left behind by `node remove`. A safe cure needs a command by which the operator gives the layer up, which is a new feature.

## Cost

None.
