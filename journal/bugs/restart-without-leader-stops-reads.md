# A storage node that restarts without a metadata leader serves no mount

- Id: new
- Section: availability
- Rank: 3
- Status: open
- Found by: a model that tested the fixes of nodes and mounts
- Test: `tests/regressions/test_restart_without_leader_stops_reads.py`
- Known issue: A storage node that restarts while there is no metadata leader serves no mount until a leader returns. Reads of open files block if all holders of a page have restarted or are down. Restart no storage node during a metadata outage.

## Symptom

Two metadata nodes were killed, and all three storage nodes restarted. A read of an open file blocked until a leader returned, although the runbook promises that open files stay readable for `lease_duration`. With one restarted node, it succeeded. For the reader token of `init`, this is a regression of [restart-accepts-a-revoked-bootstrap-token](restart-accepts-a-revoked-bootstrap-token.md).

## Cause

Until it has the cluster's tokens, a storage node accepts only its own (`run_role` in crates/cli/src/roles.rs), and it persists none.

## Fix

Not attempted. Undoing the earlier fix would accept revoked tokens again, which is worse. A storage node would have to persist the tokens, and would still miss a revocation from the time that it was down.

## Cost

None.
