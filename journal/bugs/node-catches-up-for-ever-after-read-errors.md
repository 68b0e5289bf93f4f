# A storage node is "catching up" for ever after transient read errors

- Id: availability-17
- Section: availability
- Rank: 2
- Status: fixed
- Found by: a model that tested the storage nodes
- Test: `tests/regressions/test_node_catches_up_for_ever_after_read_errors.py`

## Symptom

After a disk's outage during a change of placement, `node add` never returned and `/ready` stayed 503, although every copy was valid.

## Cause

An unreadable page entered the ledger's missing set. A later successful read cleared its damage without an arrival, and repair skipped it as held.

## Fix

Each pass removes the held pages from that set. The test makes the pages unreadable and the disk full, instead of injecting EIO.

## Cost

Each pass visits the missing pages once more. Not measured.
