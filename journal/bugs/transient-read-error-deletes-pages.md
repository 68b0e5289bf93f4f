# A storage node deletes the pages that it could not read at its start

- Id: new
- Section: writes
- Rank: 2
- Status: fixed
- Found by: a model that tested the fixes of hung and damaged disks
- Test: `tests/regressions/test_transient_read_error_deletes_pages.py`

## Symptom

Three storage nodes started while reads of their last page files failed with EIO. Each deleted its file within seconds. After a restart without the fault, `verify` failed with "no storage node holds page".

A regression of [damaged-or-full-disk-prevents-a-start](damaged-or-full-disk-prevents-a-start.md): on 0.3.0 the nodes exit, the files stay, and the test passes.

## Cause

`load_segment` (crates/storage/src/pages/recovery.rs) takes the scan's entries as the whole segment, although the scan has skipped blocks. `reclaim_space` then deletes a segment without entries.
From reading: with some entries it punches holes in the skipped blocks, and writes an index without them. Neither waits until the pages are fetched again.

## Fix

A segment whose scan has skipped blocks gets no index and no holes, and is neither rewritten nor deleted, so each start scans it again. The first fix wrongly took an unreadable block for a lost one.
Releasing it once the node lacks no page was not chosen, because it would rest the last copy on that count.

## Cost

A file with a permanent bad sector keeps its space until the disk is replaced.
