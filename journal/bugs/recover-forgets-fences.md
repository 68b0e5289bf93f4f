# `recover` drops the unsealed fences, so an attempt commits although `unused` was answered

- Id: new
- Section: writes
- Rank: 2
- Status: open
- Found by: a model that tested the operator's tools
- Test: `tests/regressions/test_recover_forgets_fences.py`
- Known issue: After `recover`, a delayed attempt of a write can commit although its retry was answered with `idempotency-key-state: unused`. Restart the proxies between jobs and gateways before you run `recover`.

## Symptom

A retry fails, and gets `unused`. The gateway halts before a seal, and the operator runs `recover`. The first attempt then arrives with the same `idempotency-fence`, and commits.
The test sends that attempt late, in place of a paused proxy. With a seal before the halt, it passes. This was a known suspicion without a script.

## Cause

A fence is a row of the key table, committed through the log (`record_key`, `crates/gateway/src/sequencer/mod.rs:146`). `recover` returns that table to the snapshot's (`crates/cli/src/commands/recover.rs:94`).
The cause is that of `restore` forgetting fences, but here no engine runs that could copy them, and the log may be lost.

## Fix

Not attempted yet. Copy the fences of the readable commit records into the new lineage. For a lost log that is not enough: bind each attempt to a lineage, or refuse fenced requests that began before the recovery.

## Cost

Not measured.
