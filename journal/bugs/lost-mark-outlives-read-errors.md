# Pages stay lost after read errors have ended, so replication is reported complete too early

- Id: new
- Section: writes
- Rank: 2
- Status: fixed
- Found by: a model that tested the fixes of nodes and mounts
- Test: `tests/regressions/test_lost_mark_outlives_read_errors.py`

## Symptom

A node was catching up, and the other holders returned EIO for 5 s. For the rest of the repair, `status` showed 0 under-replicated pages and `pages_lost`. The next disk replacement then lost the data. This is a regression of [lost-page-blocks-membership-changes](lost-page-blocks-membership-changes.md).

## Cause

A page stayed marked as lost until it was stored, the count omitted it, and the leader remembered one report of no missing page.

## Fix

`under_replicated_page_count` includes lost pages again. Once any source supplies a marked page, the node clears all marks. It then reports cluster version 0 until it has caught up, which makes the leader forget its earlier report.

## Cost

The count stays above 0 while a page is lost, as in 0.3.0.
