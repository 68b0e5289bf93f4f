# A storage node deletes the pages that it could not read at its start

- Id: new
- Section: writes
- Rank: 2
- Status: open
- Found by: a model that tested the fixes of hung and damaged disks
- Test: `tests/regressions/test_transient_read_error_deletes_pages.py`
- Known issue: A storage node deletes the pages that give a read error at its start. If all three nodes start during a temporary fault of shared storage, those pages are lost. Keep the nodes stopped until their disks are readable.

## Symptom

Three storage nodes started while reads of their last page files failed with EIO. Each deleted its file within seconds. After a restart without the fault, `verify` failed with "no storage node holds page".

A regression of [damaged-or-full-disk-prevents-a-start](damaged-or-full-disk-prevents-a-start.md): on 0.3.0 the nodes exit, the files stay, and the test passes.

## Cause

`load_segment` (crates/storage/src/pages/recovery.rs) takes the scan's entries as the whole segment, although the scan has skipped blocks. `reclaim_space` then deletes a segment without entries.
From reading: with some entries it punches holes in the skipped blocks, and writes an index without them. Neither waits until the pages are fetched again.

## Fix

Not attempted yet. Do not index, punch, rewrite or delete a segment with skipped blocks until the node lacks no page.

## Cost

Not measured.
