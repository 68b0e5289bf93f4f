# One statement's memory fails other clients' commits and connections

- Id: availability-6
- Section: availability
- Rank: 2
- Status: open
- Found by: models that reproduced the admitted limits and tested DuckDB's reported bugs
- Test: `tests/regressions/test_memory_of_one_statement_fails_others.py`
- Known issue: A script or query that exhausts the gateway engine's memory can fail other clients' writes or, rarely, cause a failover. Run large queries on a query service.

## Symptom

An idle session's variables filled the engine, and another token's write of 20 MB failed. An endless aggregate in a script caused a failover. After a SELECT ran out of memory, other clients got "transaction is aborted".

## Cause

DuckDB has one limit for all connections, and a commit that runs out of memory is fatal. Variables are outside that limit. A connection whose BEGIN or ROLLBACK failed to allocate returns to the pool unchecked (crates/gateway/src/sequencer/session.rs).

## Fix

Partly fixed.

**Variables** have a budget (`crates/engine/src/executor/variables.rs`). After each `SET VARIABLE` the engine measures the connection's variables, and restores the previous value if all sessions together exceed it. The first 256 KiB of each session are free, so one
session cannot refuse the others' small variables. The first version could be interrupted between the statement and its measurement, which left the variable uncounted.

**Pooled connections** were fixed with the outcome of commits (`executor/commit.rs`): `failed_rollback_poisons_pooled_connection` passed in its one run, before these changes.

**Commits** beside a growing query get one more memory limit than they find (`ReserveKind::Headroom`), and other threads' large allocations wait for up to 1 s meanwhile. This applies while operators hold a sixteenth of the limit, and for a minute after any out-of-memory error.
It stays a race, because DuckDB cannot reserve memory for one connection.

The first version had two faults. It read its measurement as a HUGEINT, which that connection exports as bytes, so indexes and operators both counted 0, and the protection of indexes was off. The tests of temporary indexes showed that.
And overlapping commits each added to the other's limit, without a bound. With those faults, `runaway_script_causes_failover` passed two of three runs, and the 20 s test eight of nine, against none of two and none of three before.
Without them, each passed its one run.

**Rollbacks** of writes get [the same reserve](rollback-runs-out-of-memory.md), and the same race remains. Beside two endless aggregates at a limit of 64 MiB, repeated rollbacks of an UPDATE ended the term in one of two runs of 40 s, against three of three before.

## Cost

A gateway refuses variables beyond 512 MiB plus a quarter of its memory limit, which 0.3.0 accepted. Each `SET VARIABLE` converts the session's variables to text.
Beside a large query, each commit changes DuckDB's limit twice, which empties the allocator's caches, and that query waits for the commit. Not measured.
