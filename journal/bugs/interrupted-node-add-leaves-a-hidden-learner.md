# After an interrupted `node add`, a metadata node without a vote looks like a follower

- Id: new
- Section: availability
- Rank: 2
- Status: fixed
- Found by: a model that tested the operator's tools
- Test: `tests/regressions/test_interrupted_node_add_leaves_a_hidden_learner.py`

## Symptom

A new metadata node could not reach its peers, so `node add` waited and was interrupted. Once the node's configuration was corrected, `status` listed it as a follower. `node remove` of an old node succeeded, and `status` showed three metadata nodes and no problem. After one of them was killed, the other two had no leader. With `node add` repeated, they elect one. Release 0.3.0 does the same.

## Cause

`add_metadata_node` (crates/metadata/src/service/administration.rs:121) adds a learner, and only a later call of the command promotes it. The cluster view lists learners and voters alike (crates/metadata/src/raft/state_machine.rs:67), and `list_metadata_nodes` (crates/cli/src/status_report.rs:231) calls each reachable one a follower.

## Fix

The leader promotes a reachable learner that has caught up (`promote_learner`). While a learner exists, the removal of a voter waits for its promotion, or is refused if the learner does not answer. A learner that does not answer is listed as down, as before.

## Cost

None. No protocol change.
