# A mount's takeover drops live files, or keeps its old address

- Id: availability-39
- Section: availability
- Rank: 3
- Status: open
- Found by: a model that tested the mounts
- Test: `tests/regressions/test_takeover_drops_files_or_keeps_old_address.py`
- Known issue: A killed mount loses its open files if it restarts during a metadata outage of over 30 s, or later than `lease_duration` in its own file. On another port it stops sharing pages; give `--listen` a fixed port.

## Symptom

Reads of open files failed after a takeover, although their lease had minutes left. After a takeover on another port, mounts read all pages from the storage nodes.

## Cause

`restore_state` (crates/mount/src/resume.rs) tries each lease once, for 30 s. The supervisor's timeout is `lease_duration` of the mount's own configuration, not the duration that the leader granted. A resumed lease keeps the dead process's `peer_address`.

## Fix

Not attempted yet. Suggested: retry until the leader refuses the lease, use the granted duration, and send the address when a lease is resumed.

## Cost

Not measured.
