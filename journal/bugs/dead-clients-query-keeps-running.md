# A dead client's query goes on

- Id: availability-31
- Section: availability
- Rank: 3
- Status: fixed
- Found by: a model that tested overload and resource limits
- Test: `tests/regressions/test_dead_clients_query_keeps_running.py`

## Symptom

45 s after ADBC processes had exited, their queries were still listed, and their rows were spooled.

## Cause

The pending result belongs to the session (`store_result`, crates/frontend/src/flight/session.rs), not to the connection.

## Fix

A query service drops an unfetched result 10 s after the connection that ran it has closed. A gateway keeps it, because its statement may have written. A host that vanishes without closing its connection is noticed only when that times out.

## Cost

A client must fetch within 10 s of closing that connection.
