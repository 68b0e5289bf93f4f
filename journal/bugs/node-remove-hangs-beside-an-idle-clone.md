# `node remove` of a dead storage node hangs beside an idle clone

- Id: availability-16
- Section: availability
- Rank: 2
- Status: open
- Found by: a model that tested the storage nodes
- Test: `tests/regressions/test_node_remove_hangs_beside_an_idle_clone.py`
- Known issue: `node remove` of a dead storage node never ends if a clone's gateway was stopped before a rolling restart of the storage nodes. Keep clones' gateways running during such a restart, or delete unused clones first.

## Symptom

After a clone's gateway had stopped and the storage nodes had restarted one at a time, `node remove` of a dead node did not end within 90 s.

## Cause

A gateway that stops leaves its log segment open. After the restarts no replica has its recorded boot id, so `close_unowned_log` (crates/storage/src/reconciliation/log_relocation.rs) needs the dead node's answer.

## Fix

Not attempted yet. Suggested: close the segment at a clean stop, and close an unowned open segment as soon as one of its replicas has restarted.

## Cost

Not measured.
