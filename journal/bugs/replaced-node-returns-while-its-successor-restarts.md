# Replaced storage nodes take their names back while their successors restart, and acknowledged rows are lost

- Id: new
- Section: writes
- Rank: 1
- Status: fixed
- Found by: a model that tested the fixes of the nodes, backups and HTTP streams
- Test: `tests/regressions/test_replaced_node_returns_while_its_successor_restarts.py`

## Symptom

The three storage nodes are moved to new hosts in turn, each with its name and an empty directory. The old hosts' units go on restarting their nodes, which are refused.
Then the gateways and the new hosts restart. The old nodes register, and their successors are refused with "stop this one, or that one first". All 100 unsealed rows were gone, and `status` listed no problem.
With none or two of the old nodes returning, the rows survived (one run each); each returning node still locked its successor out.

## Cause

A variant of [removed-storage-node-rejoins](removed-storage-node-rejoins.md). `register_known_node` (`crates/storage/src/membership.rs:59`) refuses a directory only while another process answers under its name within 2 s.
Nothing records which directory owns the name, and the old one answers a fence as undamaged.

## Fix

A directory stores an id after its first registration, and each of its boot ids starts with it. The view already holds the boot id, so it shows which directory registered last, without a new Raft command. Another directory is refused at any other address.
At the registered address it is accepted, because the runbook puts an earlier disk back there to cure `log_lost`.

A directory that only 0.3.0 has run has no id. It is refused, and gets one, if its successor answers at its first start; otherwise it still takes the name back once.

A copy of a directory shared its id, so [the whole boot id replaced it](copied-storage-directory-returns.md).

## Cost

Format: one empty file, which 0.3.0 ignores. A boot id has 40 random bits instead of 64.
