# One statement's memory fails other clients' commits and connections

- Id: availability-6
- Section: availability
- Rank: 2
- Status: open
- Found by: models that reproduced the admitted limits and tested DuckDB's reported bugs
- Test: `tests/regressions/test_memory_of_one_statement_fails_others.py`
- Known issue: A script, query or session variables that exhaust the gateway engine's memory can fail other clients' writes or cause a failover. Run large queries on a query service, and keep variables small.

## Symptom

An idle session's variables filled the engine, and another token's write of 20 MB failed. An endless aggregate in a script caused a failover. After a SELECT ran out of memory, other clients got "transaction is aborted".

## Cause

DuckDB has one limit for all connections, and a commit that runs out of memory is fatal. Variables are outside that limit. A connection whose BEGIN or ROLLBACK failed to allocate returns to the pool unchecked (crates/gateway/src/sequencer/session.rs).

## Fix

Not attempted yet. Suggested: limit a session's variables, raise the limit during each commit, and close a connection whose BEGIN, COMMIT or ROLLBACK has failed.

Not ported: `runaway_script_causes_failover` and `failed_rollback_poisons_pooled_connection`. Both are races that run for up to 150 s.

## Cost

Not measured.
