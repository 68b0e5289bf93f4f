# A storage node whose disk hangs is reported as healthy

- Id: availability-15
- Section: availability
- Rank: 2
- Status: open
- Found by: a model that tested the storage nodes
- Test: `tests/regressions/test_hung_disk_is_reported_as_healthy.py`
- Known issue: A storage node whose disk hangs stays "up", and `status` shows no problem while new pages have only two copies. Run `pagelayer verify` regularly, and stop such a node.

## Symptom

A minute after one of four disks was frozen, `under_replicated_page_count` was 0 and no problem was listed, but `verify` failed.

## Cause

Heartbeats do not touch the disk, and repeat the counts of the reconciler's last finished pass (crates/storage/src/membership.rs). The pass that finds the missing pages waits for ever in `repair_pages` before it publishes its count.

## Fix

Not attempted yet. Suggested: publish the count before repairing, void a count that is older than a few seconds, and stop heartbeats while a disk write is overdue.

The test blocks the node's writes with strace, where the script used `fsfreeze`, so that it cannot leave a frozen file system. It waits 25 s instead of 60.

## Cost

Not measured.
