# A reader token can run `node forget` and `token list`

- Id: answers-33
- Section: answers
- Rank: 2
- Status: open
- Found by: a model that tested the PostgreSQL port and access control
- Test: `tests/regressions/test_reader_token_runs_administrator_commands.py`
- Known issue: Any reader token can clear the problem `query_service_down` with `node forget`, and even a limited one can see every token's name, role and patterns with `token list`. Also alert on each service's `/ready`.

## Symptom

After a reader's `node forget`, `status` no longer reports the stopped service. A token that is limited to one table lists the other tokens.

## Cause

`node forget` sends an empty report under the process's name, which crates/rpc/src/protocol/metadata/activity.rs accepts from any reader. Inferred: `token list` reads `metadata.watch_cluster`, which limited tokens may call, and whose reply has all token records.

## Fix

Not attempted yet. Accept a removal only from an administrator or the token that reported that name. Omit other tokens' records from the reply to a limited token.

## Cost

Not measured.
