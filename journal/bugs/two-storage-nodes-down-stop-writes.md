# With five or more storage nodes, two that are down stop the statements that write pages, and make the gateways fail over in a loop

- Id: new
- Section: availability
- Rank: 3
- Status: fixed
- Found by: a model that tested the core
- Test: `tests/regressions/test_two_storage_nodes_down_stop_writes.py`

## Symptom

docs/reference/guarantees.md requires only that "two storage nodes are up and connected". With four of six nodes up, or three of five, a statement that writes a few megabytes never commits.
Each term ends after `--stall-timeout` with "no page became durable", which also ends every session and transaction. Three inserts timed out in turn, beside 7 restarts.

`status` reports for each node that "its pages have one copy less", and `gateway_restarting`. It does not say that writes have stopped for lack of a node.

The README's "one failed node in each group of three" can be read as this limit, but every pair of nodes shares some placement group, so more nodes tolerate no more failures.
The test failed in 3 of 3 runs. Its control, with one node down, passed.

## Cause

`upload_page` (crates/client/src/pages/writer.rs) sends a page only to the three nodes of its placement group, and needs two of them. The groups of a node that is down stay until `rereplication_delay` (5 minutes).
The log does not have this limit: it chooses among the nodes that are up. `watch_storage` (crates/gateway/src/term/watchdog.rs) then ends the term, although the standby can do no better.

## Fix

While the view shows two of a page's replicas as down, `upload_page` also sends it to other nodes that are up, until two failure domains have it (`choose_substitutes`). Readers and repair already asked every node, and such a copy is freed as surplus once the assigned nodes have it.

## Cost

One timer for each page upload; not measured. No format or protocol change.
