# Storage nodes on each other's addresses lose the log silently

- Id: writes-20
- Section: writes
- Rank: 1
- Status: fixed
- Found by: a model that tested the storage nodes
- Test: `tests/regressions/test_storage_nodes_exchange_addresses.py`

## Symptom

Six storage nodes restarted with each other's addresses. 100 acknowledged rows were gone, and `status` listed no problem.

## Cause

No request named its node. Nodes that did not hold the open segment answered the fence with "empty and undamaged", and recovery took that for the replies of the three replicas.

## Fix

Every request to a storage node is wrapped in `rpc.addressed`, which names the node. Another process at that address counts as unreachable. The name is the identity, because the data directory is bound to it and a node knows it before it registers.
The internal requests to a gateway (`seal`, `table restore`, `recover`) had the same mistake, and now name their database. That half has no test of its own.

A server of 0.3.0 answers "no method", and only then is the request sent again without the wrapper. So the protection is complete once the storage nodes and the gateways are upgraded.

## Cost

Protocol: a new method, and about 40 bytes for each request. During a rolling upgrade, each request to a storage node of 0.3.0 is sent twice. Speed was not measured.
