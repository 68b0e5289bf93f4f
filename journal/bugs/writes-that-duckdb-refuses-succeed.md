# Three writes that DuckDB refuses succeed, and change stored tables

- Id: writes-36
- Section: writes
- Rank: 2
- Status: fixed
- Found by: a model that tested SQL on the gateway
- Test: `tests/regressions/test_writes_that_duckdb_refuses_succeed.py`

## Symptom

The recursive view hides all rows of the partitioned table. The ingest appends to the table that the temporary view shadows. `BEGIN READ ONLY; DELETE ...; COMMIT` deletes.

## Cause

From reading: `find_target_table` (crates/engine/src/writer/partition/statement.rs) expects the object's type at token 3. `resolve_table` (crates/engine/src/writer/tables.rs) takes "not a table" for "missing". `divide_into_blocks` (crates/gateway/src/sequencer/request/script.rs) discards BEGIN's options.

## Fix

The partition rules find the object's type after all modifiers. A name that resolves to a temporary view is an error wherever a table is looked up.
A script's `READ ONLY` is honored: a statement in that transaction is refused if it writes to the database or advances a stored sequence. Temporary objects stay writable, as in DuckDB.

## Cost

Not measured.
