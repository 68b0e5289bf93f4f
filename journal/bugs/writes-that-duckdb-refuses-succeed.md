# Three writes that DuckDB refuses succeed, and change stored tables

- Id: writes-36
- Section: writes
- Rank: 2
- Status: open
- Found by: a model that tested SQL on the gateway
- Test: `tests/regressions/test_writes_that_duckdb_refuses_succeed.py`
- Known issue: A script's `BEGIN READ ONLY` does not prevent writes, `CREATE OR REPLACE RECURSIVE VIEW` replaces a partitioned table, and an ingest into a temporary view's name writes to the stored table of that name. Avoid these forms.

## Symptom

The recursive view hides all rows of the partitioned table. The ingest appends to the table that the temporary view shadows. `BEGIN READ ONLY; DELETE ...; COMMIT` deletes.

## Cause

From reading: `find_target_table` (crates/engine/src/partition/statement.rs) expects the object's type at token 3. `resolve_table` (crates/engine/src/tables.rs) takes "not a table" for "missing". `divide_into_blocks` (crates/gateway/src/sequencer/request/script.rs) discards BEGIN's options.

## Fix

Not attempted yet. Use `find_object_type`; report a view; refuse or honor READ ONLY.

## Cost

Not measured.
