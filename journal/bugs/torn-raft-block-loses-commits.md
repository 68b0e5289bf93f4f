# A torn block of `raft.log` destroys committed entries

- Id: writes-23
- Section: writes
- Rank: 2
- Status: fixed
- Found by: a model that tested the storage nodes
- Test: `tests/regressions/test_torn_raft_block_loses_commits.py`

## Symptom

A power loss on every host during one Raft append took `latest` from 19 back to 11, and no gateway started.

## Cause

`raft.log` was appended at any offset, so the block being written also held synced entries, on all members at once.

## Fix

Each group commit is padded to whole blocks, by a checksummed record in front of it.
Leaving a hole instead would need no new record, but 0.3.0 would take the hole for damage and silently discard the log after it. It refuses the padding by its version.

## Cost

Format: 0.3.0 cannot open the new `raft.log`. Each group commit takes at least 4 KiB, so the log takes up to about 32 MiB, by its limit of 8,192 entries. Speed was not measured.
