# One token takes all engines, sessions, transactions or idempotency keys

- Id: availability-28
- Section: availability
- Rank: 3
- Status: open
- Found by: models that reproduced the admitted limits and tested overload and resource limits
- Test: `tests/regressions/test_one_token_takes_shared_limits.py`
- Known issue: Engines, sessions, transactions and idempotency keys have no share for each token, so one token can exhaust them for all. Give each job's keys a prefix, and close sessions and transactions.

## Symptom

After one limited token had taken all keys, sessions with state or transactions, another token's writes were refused or waited. Its key refused another job's write. Idle transactions kept more engines than `--max-engines`, and 66,000 abandoned sessions evicted another token's transaction.

## Cause

No limit has a share for each token, and keys are not scoped by token. `get_or_start` (crates/query/src/engines/mod.rs) applies `--max-engines` only to a snapshot that is old when its engine starts. The session registry drops the least recently used eighth, whatever they hold.

## Fix

Partly fixed. A full session registry now removes only sessions of the token that has the most (`crates/frontend/src/session/registry.rs`), which its unit test shows.

The rest was not built. A share of the keys needs each key's token in the log and in the protected tables, which is a new format. Shares of sessions, transactions and engines are new limits that a cluster with one token would reach sooner.

Not ported: `old_snapshots_take_all_engines`, whose control fails too, and `one_token_evicts_other_sessions`, which needs 66,000 requests.

## Cost

None.
