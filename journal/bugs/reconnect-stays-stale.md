# Reconnecting does not cure a lost lease

- Id: availability-40
- Section: availability
- Rank: 3
- Status: fixed
- Found by: a model that tested the mounts
- Test: `tests/regressions/test_reconnect_stays_stale.py`

## Symptom

After `lease revoke`, each new connection to a tag failed with "Stale file handle", although the mount had a new lease.

## Cause

The link gives the same path under the new lease, so DuckDB returns its cached instance with the dead descriptor. `AliasTable` (crates/mount/src/aliases.rs) gives an alias only when the snapshot changes.

## Fix

If a lease ends, or cannot be resumed, while a file of a snapshot is open, links name that snapshot `<id>~<lease id>` from then on. All callers get that name, so they share an instance again, and the check for shared spill directories treats it like the plain one.
Other snapshots keep their plain names. A path with `snapshots/<id>` passes no link, and a mount that was stopped remembers nothing, so those cases still need the old connections closed.

[What remains of this](reconnect-to-a-snapshot-id-stays-stale.md) is open.

## Cost

One entry in the mount's memory and resume table for each such snapshot. The first version had only the former, and a model that tested it found that a second takeover forgot the name.
