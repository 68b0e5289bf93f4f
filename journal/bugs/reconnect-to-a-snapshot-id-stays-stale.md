# Reconnecting to `snapshots/<id>` does not cure a lost lease

- Id: new
- Section: availability
- Rank: 3
- Status: open
- Found by: a model that checked the changed tests and the fixed entries
- Test: `tests/regressions/test_reconnect_to_a_snapshot_id_stays_stale.py`
- Known issue: After a mount has lost its lease or was stopped, a new stock connection to a path with `snapshots/<id>` fails while the process has an old connection to it. Close all of them first.

## Symptom

After `lease revoke`, a new connection to `snapshots/2` failed with "Stale file handle". The manual of 0.3.0 says only to reconnect. A stopped mount was not run.

## Cause

DuckDB reuses its instance of a path, with the stale descriptor. This path passes no link that the mount could point elsewhere. This remains after [an earlier fix](reconnect-stays-stale.md).

## Fix

Not attempted. DuckDB finds its instance by the resolved path, so only a link gives it a new one. The mount could replace the directory `snapshots/<id>` by a link once a lease has ended, but programs that list or copy the directory would see its type change,
and a mount that was stopped does not know which snapshots were open. To serve the old descriptor again would undo `lease revoke`, and is impossible after an unmount.

## Cost

None.
