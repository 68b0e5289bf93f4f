# A restart of the metadata nodes forgets a dead mount

- Id: availability-34
- Section: availability
- Rank: 3
- Status: fixed
- Found by: a model that reproduced the admitted limits
- Test: `tests/regressions/test_metadata_restart_forgets_dead_mount.py`

## Symptom

The critical problem `mount_down` vanished during the documented rolling restart.

## Cause

The metadata nodes keep the mounts' reports only in memory.

## Fix

A metadata node copies the reports of the other members before it is ready. That covers gateways and query services too. A restart of all metadata nodes at once still forgets them.

[What remains of this](metadata-outage-forgets-dead-mount.md) is open.

## Cost

While a member is paused, a restarted node is ready 1 s later. No protocol change.
