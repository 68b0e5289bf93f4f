# One ingest locks DuckDB 1.5 readers out of their database

- Id: availability-21
- Section: availability
- Rank: 2
- Status: fixed
- Found by: a model that tested the mounts
- Test: `tests/regressions/test_ingest_locks_out_old_readers.py`

## Symptom

After an ingest of a pandas column `datetime64[ns, UTC]`, DuckDB 1.5 could not open the file for any table, while `status` said "DuckDB 1.5 or later".

## Cause

The new column is TIMESTAMPTZ_NS, which 1.5 does not know. Neither the gateway nor DuckDB checks the type against the storage version.

## Fix

Before storage version 2.0, a definition or a created table with TIMESTAMPTZ_NS is refused (`crates/engine/src/writer/stored_types.rs`). It is the only new type id that DuckDB 2.0.1 does not check itself.
A database that already has such a column accepts more. Storing TIMESTAMPTZ instead was rejected, because it would silently drop digits. A type that only a parameter's value gives to `CREATE TABLE AS` is checked after the statement.

## Cost

Not measured.
