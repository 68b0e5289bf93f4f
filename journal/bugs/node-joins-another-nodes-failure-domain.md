# A storage node that is replaced in another node's failure domain leaves two domains, and `status` reports nothing

- Id: new
- Section: availability
- Rank: 2
- Status: fixed
- Found by: a model that tested the operator's tools
- Test: `tests/regressions/test_node_joins_another_nodes_failure_domain.py`

## Symptom

The runbook says to start a lost node "on any host", and the unit's failure domain is the host's name. With `storage-0` in the domain of `storage-1`, the node becomes ready, and `status` shows no problem and no under-replicated page. Every page then has two copies in one domain (O20). After `storage-2` alone is killed, an INSERT is not acknowledged within 10 s, although two storage nodes are up (A4).

## Cause

`register_node` (`crates/metadata/src/state/cluster.rs:40`) accepts a member's new domain without the check that `drain_node` has, and `crates/cli/src/problems` never counts domains. `select_replicas` (`crates/client/src/log/placement.rs`) then finds one domain.
From the code only: `crates/client/src/pages/writer.rs:280` counts two assigned holders in one domain as durable, so the loss of that host can lose a page that the third node lacked.

## Fix

The leader refuses a registration whose new failure domain would leave the active nodes fewer than three, and the node exits with that message.
Two copies can still share a domain until they have moved, which waits while the third domain is down, and a cluster of 0.3.0 may already have only two. `status` now reports both as `failure_domain_shared`.
The page writer did count two such copies as durable. It now always waits for two domains (`two_copies_in_one_failure_domain_are_not_durable` in crates/testing).

## Cost

One more read of the leader for each registration. With two hosts left, the lost node cannot be started on one of them under that host's domain. No format or protocol changed.
