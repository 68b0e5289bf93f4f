# A restart of the metadata nodes forgets a dead mount

- Id: availability-34
- Section: availability
- Rank: 3
- Status: open
- Found by: a model that reproduced the admitted limits
- Test: `tests/regressions/test_metadata_restart_forgets_dead_mount.py`
- Known issue: After a rolling restart of the metadata nodes, `status` no longer lists `mount_down` for a mount that is still dead. Check `status` before the restart, and monitor each mount's `/ready`.

## Symptom

The critical problem `mount_down` vanished during the documented rolling restart.

## Cause

The metadata nodes keep the mounts' reports only in memory.

## Fix

Not attempted yet. Suggested: copy the reports from the peers at a start.

## Cost

Not measured.
