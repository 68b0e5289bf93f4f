# `node remove` takes the metadata node of an ambiguous name, and can leave one voter without a warning

- Id: new
- Section: writes
- Rank: 2
- Status: open
- Found by: a model that tested the storage nodes
- Test: `tests/regressions/test_node_remove_weakens_the_metadata_quorum.py`
- Known issue: If a metadata node and a storage node share a name, `node remove` removes the metadata node. It also leaves a single metadata node without a warning. Give all nodes distinct names, and add a metadata node before you remove one.

## Symptom

A fourth storage node has a metadata node's name, as happens if nodes are named after their hosts. `node remove` of that name succeeds, and removes the metadata node. Two removals leave one voter, whose disk is then the only copy of the metadata; neither the command nor `status` warns.

## Cause

The command (crates/cli/src/commands/node.rs) prefers the metadata node if both match. `remove_metadata_node` (crates/metadata/src/service/administration.rs) accepts a membership of one voter.

## Fix

Not attempted yet. Refuse an ambiguous name unless an option gives the role. Refuse a removal that leaves one voter, or report it as a problem.

## Cost

Not measured.
