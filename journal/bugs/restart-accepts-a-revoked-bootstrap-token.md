# A server that restarts without a metadata leader accepts a revoked token of `init`

- Id: new
- Section: answers
- Rank: 2
- Status: fixed
- Found by: a model that tested the operator's tools
- Test: `tests/regressions/test_restart_accepts_a_revoked_bootstrap_token.py`

## Symptom

After `token revoke reader`, two metadata nodes were killed. A storage node or gateway that was then restarted answered that token's requests.

## Cause

A server accepted the tokens in `server.toml` from its start, and learned of revocations only from the metadata leader. A metadata node learned of them only when it applied its log.

## Fix

Until it has the cluster's tokens, a server accepts only its own. A metadata node refuses the tokens that its unapplied log revokes. One with an empty directory knows no revocation until it has caught up.

## Cost

`/metrics` of a gateway or metadata node that restarts during a metadata outage answers 503 until a leader returns. That was already so for tokens from `token create`. A storage node [served no mount](restart-without-leader-stops-reads.md).
