# A storage node or mount does not start on a damaged or full disk

- Id: availability-36
- Section: availability
- Rank: 3
- Status: fixed
- Found by: models that tested the storage nodes and tested the mounts
- Test: `tests/regressions/test_damaged_or_full_disk_prevents_a_start.py`

## Symptom

With EIO on one page file, a storage node exited at its start, without naming the file. A mount that was stopped, and whose disk then filled, did not start again.

## Cause

`scan_records` (crates/storage/src/envelope.rs) returns the error, which a running node treats as damage. A stopping mount deletes its spill directory, and a starting one exits if it cannot create it (crates/mount/src/server.rs).

## Fix

After a read error, the scan at a start reads block by block, and skips the blocks that the device or the file system reports as damaged. The node logs the file, and fetches the pages again. A log replica with such a block counts as damaged until its segment is trimmed, because the block may hold its last frame, and repair writes only after the end of the file.

A mount that cannot create its spill directory for lack of space starts, and creates it at the first spill.

## Cost

None on an intact disk.
