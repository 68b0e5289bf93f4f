# A crash of the gateway's engine repeats, because the quarantine misses it

- Id: availability-8
- Section: availability
- Rank: 2
- Status: fixed
- Found by: models that reproduced the admitted limits and tested DuckDB's reported bugs
- Test: `tests/regressions/test_quarantine_misses_repeated_crashes.py`

## Symptom

Each attempt caused a failover for an ingest that fires a crashing trigger, a crashing statement with a new literal, and a `COMMENT ON COLUMN` of a referenced table whose CHECK calls a macro. A restart of both gateways let a refused statement crash the engine again.

## Cause

The quarantine tracks only statements, by their exact text, in the gateways' memory, and only if the engine crashed. A failed file check ends the term without a crash.

## Fix

A client's ingest is tracked by its table and rows; acknowledged appends still are not. A write whose template DuckDB has blamed three times is refused with any values. The comment [is handled on its own](column-comment-breaks-the-checkpoint.md).
Two existing tests needed a failover for each of several statements, and now vary an alias instead of a literal. A model that tested the fix found them equivalent.

Each gateway saves its records in its data directory, and reads them at its start.
A gateway that was down from the crash until its takeover has no record of it, so the request causes one more failover, and is refused after that. The tests therefore wait for the standby before each crash.

[What remains of this](absent-gateway-repeats-a-crash.md) is open.

## Cost

A job whose rows crash the engine three times gets the same statement refused for all jobs, for 10 minutes. A restart no longer ends a refusal.
