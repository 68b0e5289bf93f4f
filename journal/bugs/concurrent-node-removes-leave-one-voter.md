# Two concurrent `node remove` commands leave one metadata node without `--allow-single-metadata-node`

- Id: new
- Section: writes
- Rank: 3
- Status: fixed
- Found by: a model that tested the operator's tools
- Test: `tests/regressions/test_concurrent_node_removes_leave_one_voter.py`

## Symptom

A variant of [node-remove-weakens-the-metadata-quorum](node-remove-weakens-the-metadata-quorum.md). Two of three metadata nodes are removed in parallel, as a configuration tool does by default. Both commands exit with 0, one disk has the only copy of the metadata, and `status` reports no problem.

## Cause

Only the command checks the count, once, on the view from its start (`crates/cli/src/commands/node.rs:174`). `remove_metadata_node` (`crates/metadata/src/service/administration.rs:176`) accepts one voter.

## Fix

The leader makes the check, and proposes each change of the membership only if that is still the one that it has checked (openraft's `LastMembershipLogId`). That also protects the check for a reachable majority.

## Cost

Protocol: the method `metadata.remove_redundant_metadata_node`. If a node of 0.3.0 answers, the command checks the count itself, as before.
