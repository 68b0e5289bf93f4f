# A storage node or mount does not start on a damaged or full disk

- Id: availability-36
- Section: availability
- Rank: 3
- Status: open
- Found by: models that tested the storage nodes and tested the mounts
- Test: `tests/regressions/test_damaged_or_full_disk_prevents_a_start.py`
- Known issue: A storage node does not start if its last page file or a log file has a read error; replace the node. A mount does not start if its cache disk is full; free some space.

## Symptom

With EIO on one page file, a storage node exited at its start, without naming the file. A mount that was stopped, and whose disk then filled, did not start again.

## Cause

`scan_records` (crates/storage/src/envelope.rs) returns the error, which a running node treats as damage. A stopping mount deletes its spill directory, and a starting one exits if it cannot create it (crates/mount/src/server.rs).

## Fix

Not attempted yet. Suggested: skip an unreadable range, and mark a log replica as damaged. Keep the spill directory, or create it at the first spill.

## Cost

Not measured.
