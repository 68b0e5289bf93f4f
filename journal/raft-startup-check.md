# Metadata nodes that return with an old or empty disk

## Problem

Raft assumes that a member remembers its votes and its log. A member restored from a backup, or with a new disk, can elect
a leader that lacks a committed entry, and it cannot tell from its own disk that it has forgotten something.

## Options

These were compared by reasoning, not by measurement.

- **Give a node with an empty disk a new id.** It does not notice an old disk, and it needs an operator for each wipe.
- **Wait for a leader to confirm the node's log.** After a cold start of the whole cluster there is no leader.
- **Ask the peers after every start.** Chosen. A starting node answers such queries itself, so a cold start needs nobody.
  It adopts the highest term, and never votes for a log behind the best one reported.

## Cost

A restarted member of three needs both peers. If one is lost for good while another restarts, the cluster waits, although
plain Raft would go on. `--trust-disk` skips the wait. It is off by default, because with an old disk it loses
acknowledged writes.

## Evidence

`members_without_a_committed_entry_elect_nobody` commits on A and B, wipes or rolls back A, isolates B, and expects no
leader. The simulation wipes, rolls back and damages one metadata disk in each run that enables those faults.
