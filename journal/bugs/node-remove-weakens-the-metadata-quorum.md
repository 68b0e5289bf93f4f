# `node remove` takes the metadata node of an ambiguous name, and can leave one voter without a warning

- Id: new
- Section: writes
- Rank: 2
- Status: fixed
- Found by: a model that tested the storage nodes
- Test: `tests/regressions/test_node_remove_weakens_the_metadata_quorum.py`

## Symptom

A fourth storage node has a metadata node's name, as happens if nodes are named after their hosts. `node remove` of that name succeeds, and removes the metadata node. Two removals leave one voter, whose disk is then the only copy of the metadata; neither the command nor `status` warns.

## Cause

The command (crates/cli/src/commands/node.rs) prefers the metadata node if both match. `remove_metadata_node` (crates/metadata/src/service/administration.rs) accepts a membership of one voter.

## Fix

`node remove` refuses a name of two nodes unless `--role` selects one, and refuses to go from two metadata nodes to one without `--allow-single-metadata-node`, which the move of a one-node cluster needs.
The command counts the members in the cluster view, which include a node whose `node add` has not finished.

## Cost

None. No protocol change.
