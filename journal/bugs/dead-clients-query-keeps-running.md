# A dead client's query goes on

- Id: availability-31
- Section: availability
- Rank: 3
- Status: open
- Found by: a model that tested overload and resource limits
- Test: `tests/regressions/test_dead_clients_query_keeps_running.py`
- Known issue: If a Flight SQL client dies between `execute` and its first fetch, the query service computes and spools its result for up to 10 minutes. End it with `statement cancel`.

## Symptom

45 s after ADBC processes had exited, their queries were still listed, and their rows were spooled.

## Cause

The pending result belongs to the session (`store_result`, crates/frontend/src/flight/session.rs), not to the connection.

## Fix

Not attempted yet. Suggested: drop an unfetched result soon after its connection closes.

## Cost

Not measured.
