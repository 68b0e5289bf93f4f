# A storage node that restarts without a metadata leader serves no mount

- Id: new
- Section: availability
- Rank: 3
- Status: fixed
- Found by: a model that tested the fixes of nodes and mounts
- Test: `tests/regressions/test_restart_without_leader_stops_reads.py`

## Symptom

Two metadata nodes were killed, and all three storage nodes restarted. A read of an open file blocked until a leader returned, although the runbook promises that open files stay readable for `lease_duration`. With one restarted node, it succeeded. For the reader token of `init`, this is a regression of [restart-accepts-a-revoked-bootstrap-token](restart-accepts-a-revoked-bootstrap-token.md).

## Cause

Until it has the cluster's tokens, a storage node accepts only its own (`run_role` in crates/cli/src/roles.rs), and it persists none.

## Fix

A storage node stores its list of valid tokens at each change (crates/storage/src/stored_tokens.rs). If no leader has answered 2 s after its start, it uses that list until one does.
It then behaves like a node that kept running while it was cut off. Undoing the earlier fix was no option: `server.toml` never learns of a revocation.

The list omits administrator tokens, so a stored token can only read. The old file is removed before the new one is written, so a full disk or a torn write leaves no list, and not an old one.

## Cost

Format: the file `tokens` in a storage node's directory, which 0.3.0 ignores. A node that was down at a revocation, or was killed before it had stored it, and then starts without a leader, accepts that token for reads until a leader answers.
No node can avoid both that and the outage, because it cannot learn what it has missed. A mount that runs with an administrator token other than the node's own still waits for a leader.
