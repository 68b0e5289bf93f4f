# After a power loss, `node remove` of a lost host hangs beside a stopped clone

- Id: new
- Section: availability
- Rank: 3
- Status: fixed
- Found by: a model that tested the operator's tools
- Test: `tests/regressions/test_node_remove_hangs_after_a_power_loss.py`

## Symptom

A clone's gateway had stopped. All storage nodes were killed, and one did not return. `node remove` of it did not end, and gave no remedy.

## Cause

A gateway that stops leaves its log segment open. Two replicas that have restarted cannot prove its end (I8), and [the earlier fix](node-remove-hangs-beside-an-idle-clone.md) closed it only after a restart.

## Fix

A replica now closes the segment once its database has had no gateway for 30 to 45 s (`a_segment_without_a_gateway_is_closed` in crates/testing).
After a power loss within that time, the end cannot be proved: the lost node may only be down, and another may have an old disk. `node remove` then says to start the node with an empty directory, and ends once that is done. The finder's script cuts the power at once and takes no such step, so it still times out.

[What remains of this](node-remove-waits-after-an-early-power-loss.md) is open.

## Cost

Three calls to the metadata leader every 15 s for each open segment. A gateway without a standby that reaches no metadata leader for 30 s, while the storage nodes do, is fenced.
