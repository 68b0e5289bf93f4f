# A reader token can run `node forget` and `token list`

- Id: answers-33
- Section: answers
- Rank: 2
- Status: fixed
- Found by: a model that tested the PostgreSQL port and access control
- Test: `tests/regressions/test_reader_token_runs_administrator_commands.py`

## Symptom

After a reader's `node forget`, `status` no longer reports the stopped service. A token that is limited to one table lists the other tokens.

## Cause

`node forget` sends an empty report under the process's name, which crates/rpc/src/protocol/metadata/activity.rs accepts from any reader. Inferred: `token list` reads `metadata.watch_cluster`, which limited tokens may call, and whose reply has all token records.

## Fix

The metadata nodes accept the report that a process has stopped only from an administrator, or from the token of its newest report. `node forget` requires an administrator, since readers may share a mount's token. A limited token's view of the cluster holds only its own token.

An unlimited reader still gets the list, because its mount authenticates peers with it. A program of its own could also still report under another process's name: that cannot be told from the process after a rotation of its token.

## Cost

None in speed. `node forget` with a reader or writer token is now refused.
