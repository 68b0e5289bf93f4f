# A storage node that sends heartbeats but accepts no connection causes no problem in `status`

- Id: new
- Section: availability
- Rank: 3
- Status: fixed
- Found by: a model that tested the operator's tools
- Test: `tests/regressions/test_unreachable_storage_node_is_no_problem.py`

## Symptom

With TLS, a fourth storage node was started with a certificate that lacks its host. It joined and took placement groups. `node add` repeated `storage node "storage-0" is checking its pages` for 40 s, all four nodes showed "catching up", and `status` listed no problem. A fifth node got no pages. Writes continued. The test drops the packets to a member's port instead; if that node is killed, `status` names it. Release 0.3.0 does the same.

## Cause

Only heartbeats decide `is_up` (crates/metadata/src/service/storage_nodes.rs:169). After a change of placement, a node has no count of missing pages until every peer that is up has answered (crates/storage/src/reconciliation/pages.rs:103 and 269). `status` calls each node, but takes a failed call only for an unknown count (crates/cli/src/observation.rs:235), which is no problem (crates/cli/src/problems/nodes.rs:84).

## Fix

`status` reports `storage_node_unreachable`, with the call's error, if two calls to a node fail while the same process stays up. The second call starts 2 s after the first, so a node that has just died is not named.
The leader still assigns groups to such a node, and `node add` waits until it is reachable or stopped.

## Cost

`status` takes up to 2 s and one more call longer while a node that is up does not answer.
