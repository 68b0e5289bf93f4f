# An open file blocks without a metadata leader, although its lease lives

- Id: availability-38
- Section: availability
- Rank: 3
- Status: fixed
- Found by: a model that tested the mounts
- Test: `tests/regressions/test_open_file_blocks_without_a_leader.py`

## Symptom

After eight seals and the loss of the quorum, a query of an open connection had no answer within 35 s. It answered when the quorum returned.

## Cause

A `SnapshotReader` keeps the manifest of its opening, and asks the leader for a newer one after it has met a freed chunk (crates/client/src/layers/snapshot_reader.rs). The mount never passes new manifests to open readers.

## Fix

The mount offers each watched manifest to the readers of pinned snapshots, and a watch now also returns after a compaction. A reader adopts the offer only when its own manifest fails.
Adopting it at once was not chosen: a reader whose chunks are all cached would then need the storage nodes again after each compaction.

## Cost

One more reply to each mount and query service for each compaction. A leader of 0.3.0 sends that manifest up to 10 s later.
