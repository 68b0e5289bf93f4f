# A restart of all metadata nodes at once forgets a dead mount

- Id: new
- Section: availability
- Rank: 3
- Status: open
- Found by: a model that checked the changed tests and the fixed entries
- Test: `tests/regressions/test_metadata_outage_forgets_dead_mount.py`
- Known issue: After all metadata nodes have restarted at once, `status` no longer reports a mount that was already down. Compare its list of mounts with your hosts.

## Symptom

`mount_down` vanished when all three metadata nodes were killed and restarted.

## Cause

The reports are only in the nodes' memory. A node copies them from the other members, which have none either. This remains after [an earlier fix](metadata-restart-forgets-dead-mount.md).

## Fix

Not attempted. The reports would have to be stored.

## Cost

None.
