# A timeout during a slow binding drops the temporary tables of its session

- Id: new
- Section: availability
- Rank: 3
- Status: open
- Found by: a model that tested the fixes of the gateway's write path
- Test: `tests/regressions/test_timeout_in_a_binding_ends_the_session.py`
- Known issue: If a write is cancelled or times out while DuckDB binds it, and the binding lasts another second, its session loses its settings and temporary tables. Open a new connection.

## Symptom

The statement fails with its timeout. The session's next request fails with "the session has lost its settings and temporary objects". 0.3.0 answers late, and keeps the session.

## Cause

`plan_until_cancelled` (crates/gateway/src/sequencer/request/memory_retry.rs) abandons the connection, also if it is the session's own.

## Fix

Not attempted yet. Suggested: answer the client, and return a session's connection to it once the binding has ended.

## Cost

Not measured.
