# After `node remove`, `pagelayer up` no longer starts on its directory

- Id: new
- Section: availability
- Rank: 3
- Status: fixed
- Found by: a model that tested the fixes of the nodes, backups and HTTP streams
- Test: `tests/regressions/test_local_cluster_fails_after_node_remove.py`

## Symptom

`up` ends with "storage-3 exited during start-up", and refuses `--storage-nodes 3` because the data "needs at least 4". Release 0.3.0 starts.

## Cause

A regression from [removed-storage-node-rejoins](removed-storage-node-rejoins.md). `up` starts a node for each `storage-N` directory (`crates/cli/src/commands/up/layout.rs:76`), and any exit during its start is fatal (`crates/cli/src/commands/up/mod.rs:106`).

## Fix

A removed or replaced storage node exits with status 3. `up` reports it and goes on, and the shipped unit does not restart it.

## Cost

None.
