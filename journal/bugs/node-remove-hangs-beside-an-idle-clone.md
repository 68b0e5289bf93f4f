# `node remove` of a dead storage node hangs beside an idle clone

- Id: availability-16
- Section: availability
- Rank: 2
- Status: fixed
- Found by: a model that tested the storage nodes
- Test: `tests/regressions/test_node_remove_hangs_beside_an_idle_clone.py`

## Symptom

After a clone's gateway had stopped and the storage nodes had restarted one at a time, `node remove` of a dead node did not end within 90 s.

## Cause

A gateway that stops leaves its log segment open. After the restarts no replica has its recorded boot id, so `close_unowned_log` (crates/storage/src/reconciliation/log_relocation.rs) needs the dead node's answer.

## Fix

A restarted replica closes an open segment that no gateway owns (`close_if_due`), if the replicas' answers prove its end. It does so at once if it is the only restarted one, and otherwise after 30 s, so that the gateways of a restarted cluster come first.
Closing at a gateway's clean stop was not chosen: it delays each handover, and misses a gateway that was killed.

A replica that is lost within 30 s of a restart of all three still needs a replacement under its name, as the runbook says.

## Cost

The node holds the gateway lease while it closes the segment; not measured.
