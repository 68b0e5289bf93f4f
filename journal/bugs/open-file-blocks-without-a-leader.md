# An open file blocks without a metadata leader, although its lease lives

- Id: availability-38
- Section: availability
- Rank: 3
- Status: open
- Found by: a model that tested the mounts
- Test: `tests/regressions/test_open_file_blocks_without_a_leader.py`
- Known issue: Without a metadata leader, a connection that was opened several seals ago can block on pages that its mount has not read yet, until a leader returns. Reconnect regularly.

## Symptom

After eight seals and the loss of the quorum, a query of an open connection had no answer within 35 s. It answered when the quorum returned.

## Cause

A `SnapshotReader` keeps the manifest of its opening, and asks the leader for a newer one after it has met a freed chunk (crates/client/src/layers/snapshot_reader.rs). The mount never passes new manifests to open readers.

## Fix

Not attempted yet. Suggested: pass each watched view's manifest to the pool's pinned readers.

## Cost

Not measured.
