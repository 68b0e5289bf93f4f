# `node add` reports a moved metadata node as added, and keeps its old address

- Id: new
- Section: availability
- Rank: 3
- Status: fixed
- Found by: a model that tested the operator's tools
- Test: `tests/regressions/test_node_add_ignores_a_new_address.py`

## Symptom

A metadata node is restarted at another address, with its id, name and directory. `node add NAME --metadata-address NEW` prints "Node NAME is added" and exits with 0. The listed configuration has the old address, and `status` reports the node as down.

## Cause

`add_metadata_node` (`crates/metadata/src/service/administration.rs:151`) compares a member's id and name, but not its address, and returns success for any voter.

## Fix

The leader refuses an address that differs from the one at which it calls that node, and names the documented replacement.

## Cost

Another spelling of the same address is refused too.
