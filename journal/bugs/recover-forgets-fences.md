# `recover` drops the unsealed fences, so an attempt commits although `unused` was answered

- Id: new
- Section: writes
- Rank: 2
- Status: fixed
- Found by: a model that tested the operator's tools
- Test: `tests/regressions/test_recover_forgets_fences.py`

## Symptom

A retry fails, and gets `unused`. The gateway halts before a seal, and the operator runs `recover`. The first attempt then arrives with the same `idempotency-fence`, and commits.
The test sends that attempt late, in place of a paused proxy. With a seal before the halt, it passes. This was a known suspicion without a script.

## Cause

A fence is a row of the key table, committed through the log (`record_key`, `crates/gateway/src/sequencer/mod.rs:146`). `recover` returns that table to the snapshot's (`crates/cli/src/commands/recover.rs:94`).
The cause is that of `restore` forgetting fences, but here no engine runs that could copy them, and the log may be lost.

## Fix

`recover`, and `restore` on a halted gateway, collect the fences and session records of the readable commit records, and send them to every gateway (`InheritDroppedLog`) before the replacement. The first term commits them before it serves (`sequencer/dropped_writes.rs`).
The command sends them again afterwards, for a gateway that has restarted in between; that gateway serves for a moment without them.

A fence in a lost part of the log cannot be known, and a first attempt carries neither a time nor a lineage by which to refuse it. That needs more failures than the guarantees assume, and the runbook says what to do.
Storing the records in Raft with the replacement would survive every restart, but changes the format of the state.

## Cost

Protocol: the new method `gateway.inherit_dropped_log`. With a gateway of 0.3.0, the command warns and behaves as before.
