# `node remove` of a lost host waits, if the power failed directly after a clone had stopped

- Id: new
- Section: availability
- Rank: 3
- Status: open
- Found by: a model that checked the changed tests and the fixed entries
- Test: `tests/regressions/test_node_remove_waits_after_an_early_power_loss.py`
- Known issue: If all storage nodes lose power within 45 s after a database's last gateway has stopped, `node remove` of a host that does not return waits. Start that node with an empty directory, as the command says.

## Symptom

The command names that step, and does not end without it. The script that first showed the earlier bug still times out.

## Cause

The segment is still open, and two restarted replicas cannot prove its end (I8). This remains after [an earlier fix](node-remove-hangs-after-a-power-loss.md).

## Fix

None. Closing the segment from those two could lose acknowledged writes. Closing it when the gateway stops was not attempted: it would only shorten the window, and leave the same wait for a gateway that was killed.
The step that the command names is the operator's statement that the third disk is gone, which no node can find out.

## Cost

None.
