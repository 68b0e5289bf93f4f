# Replaced storage nodes take their names back while their successors restart, and acknowledged rows are lost

- Id: new
- Section: writes
- Rank: 1
- Status: open
- Found by: a model that tested the fixes of the nodes, backups and HTTP streams
- Test: `tests/regressions/test_replaced_node_returns_while_its_successor_restarts.py`
- Known issue: A replaced storage node that is still being restarted takes its name back whenever its successor is down. If several do, acknowledged writes are lost. Disable the old node's unit and erase its directory.

## Symptom

The three storage nodes are moved to new hosts in turn, each with its name and an empty directory. The old hosts' units go on restarting their nodes, which are refused.
Then the gateways and the new hosts restart. The old nodes register, and their successors are refused with "stop this one, or that one first". All 100 unsealed rows were gone, and `status` listed no problem.
With none or two of the old nodes returning, the rows survived (one run each); each returning node still locked its successor out.

## Cause

A variant of [removed-storage-node-rejoins](removed-storage-node-rejoins.md). `register_known_node` (`crates/storage/src/membership.rs:59`) refuses a directory only while another process answers under its name within 2 s.
Nothing records which directory owns the name, and the old one answers a fence as undamaged.

## Fix

Not attempted yet. Bind the name to an identity of the directory in Raft. Without a change to Raft, a node could record a refusal or an eviction in its directory,
and a directory that registers at another address could count as a new disk for the open log segments.

## Cost

Not measured.
