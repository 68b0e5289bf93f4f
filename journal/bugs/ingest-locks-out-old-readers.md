# One ingest locks DuckDB 1.5 readers out of their database

- Id: availability-21
- Section: availability
- Rank: 2
- Status: open
- Found by: a model that tested the mounts
- Test: `tests/regressions/test_ingest_locks_out_old_readers.py`
- Known issue: With `--storage-version v1.5.0`, an ingest or load that creates a column of nanosecond timestamps with a time zone makes the file unreadable for DuckDB 1.5. Convert them to microseconds, or create the table first.

## Symptom

After an ingest of a pandas column `datetime64[ns, UTC]`, DuckDB 1.5 could not open the file for any table, while `status` said "DuckDB 1.5 or later".

## Cause

The new column is TIMESTAMPTZ_NS, which 1.5 does not know. Neither the gateway nor DuckDB checks the type against the storage version.

## Fix

Not attempted yet. Suggested: below storage version 2.0, refuse the type in DDL and in created tables, or store TIMESTAMPTZ where that is exact.

## Cost

Not measured.
