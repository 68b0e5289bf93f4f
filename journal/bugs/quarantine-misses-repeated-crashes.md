# A crash of the gateway's engine repeats, because the quarantine misses it

- Id: availability-8
- Section: availability
- Rank: 2
- Status: open
- Found by: models that reproduced the admitted limits and tested DuckDB's reported bugs
- Test: `tests/regressions/test_quarantine_misses_repeated_crashes.py`
- Known issue: A request that crashes the engine causes a failover at each retry if it is an ingest, changes a literal, fails in its checkpoint, or follows a restart of both gateways. Stop the job that repeats it.

## Symptom

Each attempt caused a failover for an ingest that fires a crashing trigger, a crashing statement with a new literal, and a `COMMENT ON COLUMN` of a referenced table whose CHECK calls a macro. A restart of both gateways let a refused statement crash the engine again.

## Cause

The quarantine tracks only statements, by their exact text, in the gateways' memory, and only if the engine crashed. A failed file check ends the term without a crash.

## Fix

Not attempted yet. Suggested: track ingests by table, count crashes by template and token, store the entries, and quarantine the statements of a commit whose checkpoint or file check fails.

## Cost

Not measured.
