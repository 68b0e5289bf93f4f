# Restarted metadata nodes refuse the tokens that are newer than their Raft snapshot

- Id: availability-1
- Section: availability
- Rank: 1
- Status: fixed
- Found by: a model that tested the storage nodes, and one that reviewed the design
- Test: `tests/regressions/test_metadata_restart_refuses_new_tokens.py`

## Symptom

After the documented rotation of the servers' token, a restart of all metadata nodes never elected a leader. After any such restart, clients with a recent token got "access denied" instead of waiting.

## Cause

A node knew only the bootstrap tokens and those of its snapshot, and took them for complete. The log is applied only after an election, for which the members must accept each other.

## Fix

Until it has applied the best log that its peers reported, a node accepts the administrator tokens of its unapplied log and its own token, and closes the connection for any other unknown token, so that the caller retries.
It also watches the leader's view from its start, which tells an empty node the token that its peers use.

One case still needs the operator: all nodes restart, one of them with an empty disk, while its `server.toml` and the others' hold different tokens that are not bootstrap tokens. Nothing on the empty node can vouch for its peers. Giving all nodes one token ends it. That follows from the code, and was not run.

## Cost

While a restarted cluster has no leader, a wrong token waits instead of being denied.
