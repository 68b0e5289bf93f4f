# A timeout during a slow binding drops the temporary tables of its session

- Id: new
- Section: availability
- Rank: 3
- Status: fixed
- Found by: a model that tested the fixes of the gateway's write path
- Test: `tests/regressions/test_timeout_in_a_binding_ends_the_session.py`

## Symptom

The statement fails with its timeout. The session's next request fails with "the session has lost its settings and temporary objects". 0.3.0 answers late, and keeps the session.

## Cause

`plan_until_cancelled` (crates/gateway/src/sequencer/request/memory_retry.rs) abandons the connection, also if it is the session's own.

## Fix

Only a connection without session state is abandoned.

## Cost

A session with state gets its timeout only when the binder returns, as on 0.3.0, unless that happens in a prepare.
