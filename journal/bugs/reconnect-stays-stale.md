# Reconnecting does not cure a lost lease

- Id: availability-40
- Section: availability
- Rank: 3
- Status: open
- Found by: a model that tested the mounts
- Test: `tests/regressions/test_reconnect_stays_stale.py`
- Known issue: After a mount has lost its lease, new connections to an unchanged tag or `latest` fail with ESTALE while the process has an old connection to it. Close all old connections first.

## Symptom

After `lease revoke`, each new connection to a tag failed with "Stale file handle", although the mount had a new lease.

## Cause

The link gives the same path under the new lease, so DuckDB returns its cached instance with the dead descriptor. `AliasTable` (crates/mount/src/aliases.rs) gives an alias only when the snapshot changes.

## Fix

Not attempted yet. Suggested: give links an alias for each later lease.

## Cost

Not measured.
