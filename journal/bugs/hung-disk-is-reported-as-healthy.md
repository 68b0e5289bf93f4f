# A storage node whose disk hangs is reported as healthy

- Id: availability-15
- Section: availability
- Rank: 2
- Status: fixed
- Found by: a model that tested the storage nodes
- Test: `tests/regressions/test_hung_disk_is_reported_as_healthy.py`

## Symptom

A minute after one of four disks was frozen, `under_replicated_page_count` was 0 and no problem was listed, but `verify` failed.

## Cause

Heartbeats do not touch the disk, and repeat the counts of the reconciler's last finished pass (crates/storage/src/membership.rs). The pass that finds the missing pages waits for ever in `repair_pages` before it publishes its count.

## Fix

A node whose group commit of pages has run for 15 s stops its heartbeats (`crates/storage/src/membership.rs`). `status` then lists it as down, and its groups move after `rereplication_delay`. It returns by itself when the write ends.
A disk that hangs on an idle node is noticed at the next page that the node stores.

The test blocks the node's writes with strace, where the script used `fsfreeze`, so that it cannot leave a frozen file system. It waits 25 s instead of 60.

## Cost

A disk that needs over 15 s for one group commit counts as down meanwhile. Its uploads already timed out after 10 s.
