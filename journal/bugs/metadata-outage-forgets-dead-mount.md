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

Not attempted: both ways to store the reports in each node's directory would raise false critical alerts. `status` takes each mount's newest report from any node.
If stored reports were loaded as new, a node that was down when a mount stopped would override the others' record of that stop. If they kept their age, every running mount would be down after a restart, until it reported again.
The mounts would have to be registered in Raft, which needs a new command that nodes of 0.3.0 cannot apply.

## Cost

None.
