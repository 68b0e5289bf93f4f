# An idle clone's log never leaves a removed node if the first possible target is full

- Id: new
- Section: availability
- Rank: 3
- Status: fixed
- Found by: a model that read the code for leads
- Test: `tests/regressions/test_log_replica_moves_to_a_full_node.py`

## Symptom

With five storage nodes, of which one was full, `node remove` did not end. The full node logged `cannot move a log replica` every 5 s, and the clone's log stayed at two copies, although another node had space.

## Cause

`plan_move` took the eligible node with the lowest id.

## Fix

The target is the first eligible node whose heartbeat shows space. `node remove` itself still waits while a full node lacks pages that it is assigned, and says so.

## Cost

While a move is due, each eligible node reads the cluster's status twice a second.
