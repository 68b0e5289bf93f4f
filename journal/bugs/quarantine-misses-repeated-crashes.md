# A crash of the gateway's engine repeats, because the quarantine misses it

- Id: availability-8
- Section: availability
- Rank: 2
- Status: open
- Found by: models that reproduced the admitted limits and tested DuckDB's reported bugs
- Test: `tests/regressions/test_quarantine_misses_repeated_crashes.py`
- Known issue: After a restart of both gateways, or a takeover by one that has not stood by yet, a request that has crashed the engine causes one more failover before it is refused again. Stop the job that repeats it.

## Symptom

Each attempt caused a failover for an ingest that fires a crashing trigger, a crashing statement with a new literal, and a `COMMENT ON COLUMN` of a referenced table whose CHECK calls a macro. A restart of both gateways let a refused statement crash the engine again.

## Cause

The quarantine tracks only statements, by their exact text, in the gateways' memory, and only if the engine crashed. A failed file check ends the term without a crash.

## Fix

A client's ingest is tracked by its table and rows; acknowledged appends still are not. A write whose template DuckDB has blamed three times is refused with any values. The comment [is handled on its own](column-comment-breaks-the-checkpoint.md).
Two existing tests needed a failover for each of several statements, and now vary an alias instead of a literal. A model that tested the fix found them equivalent.

Open: the records are still only in the gateways' memory. Storing them was not attempted. From reading, a gateway that takes over before it has stood by also misses the last record, so the tests wait for the standby before each crash.

## Cost

A job whose rows crash the engine three times gets the same statement refused for all jobs, for 10 minutes.
