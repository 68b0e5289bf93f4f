# Clients take a query service's process far above its memory limit

- Id: availability-12
- Section: availability
- Rank: 2
- Status: open
- Found by: models that tested overload and resource limits and tested the previous round
- Test: `tests/regressions/test_clients_exceed_the_services_memory_limit.py`
- Known issue: Very long SQL over the PostgreSQL port, results with huge text, many sessions with large variables, or many clients that do not read take a query service above `--memory-limit`. Leave headroom on its host.

## Symptom

With a limit of about 1 GB, the service's own process passed it in each of these four cases.

## Cause

`run_script` (crates/frontend/src/postgres/connection.rs) tokenizes whole messages outside every budget. Results are charged by their Arrow size, and formatted without a limit. No budget counts sessions' settings. Unread results are buffered by batch count.

## Fix

Not attempted yet. Suggested: charge messages, formatted text, session state and unread batches to the service's budget.

## Cost

Not measured.
