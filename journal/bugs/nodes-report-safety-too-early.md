# `/ready` and the count of missing pages allow the next step of a disk roll too early

- Id: writes-22
- Section: writes
- Rank: 1
- Status: fixed
- Found by: a model that tested the storage nodes, and one that tested the operator's tools
- Test: `tests/regressions/test_nodes_report_safety_too_early.py`

## Symptom

A script that replaced each storage disk in turn, and waited for `/ready` or for `under_replicated_page_count` 0, lost the database. The count was also 0 just after a change of the metadata leader.

## Cause

Both read the leader's entry for the node's name, which describes the previous process for up to 1.5 s. Without any report, the estimate of the missing pages was 0.

## Fix

`/ready` of a storage node, metadata node, gateway or query service needs a flag that the process itself sets: after its registration, after it has applied the best log that its peers reported, after it has become active or standby, or after it has opened its ports.
`status` asks each storage node for its own count (`storage.get_report`), and uses a count only if both the leader and the registered process have one, under the current placement. Any other count is an estimate of at least 1.

## Cost

Protocol: one new method. `status` makes one more request to each storage node, and shows a node as "catching up" for about a second after each change of the placement. A gateway that starts as the active one is ready only after its recovery.
