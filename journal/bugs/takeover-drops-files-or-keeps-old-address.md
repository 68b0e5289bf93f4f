# A mount's takeover drops live files, or keeps its old address

- Id: availability-39
- Section: availability
- Rank: 3
- Status: fixed
- Found by: a model that tested the mounts
- Test: `tests/regressions/test_takeover_drops_files_or_keeps_old_address.py`

## Symptom

Reads of open files failed after a takeover, although their lease had minutes left. After a takeover on another port, mounts read all pages from the storage nodes.

## Cause

`restore_state` (crates/mount/src/resume.rs) tries each lease once, for 30 s. The supervisor's timeout is `lease_duration` of the mount's own configuration, not the duration that the leader granted. A resumed lease keeps the dead process's `peer_address`.

## Fix

The resume table stores the duration that the leader granted. A takeover with open files retries each step for that long, and the supervisor waits for that long.
The holder of a resumed lease sends its address every 5 s, and the leader lists it instead of the stored one. A Raft command was not chosen, because a follower of 0.3.0 could not apply it.

## Cost

Without a metadata leader, all requests to a mount that takes over open files wait for up to the lease duration, instead of 30 s.
Protocol: the method `set_peer_address`. Format: a new record in the resume table, so a mount of 0.3.0 cannot take over from a newer one.
