# The record of a dropped UNIQUE index outlives its table, and refuses a new table of that name

- Id: new
- Section: availability
- Rank: 3
- Status: open
- Found by: a model that tested the fixes of dropped indexes and replaced storage nodes
- Test: `tests/regressions/test_dropped_index_record_outlives_its_table.py`
- Known issue: After `index_dropped` for a UNIQUE index, its table can be dropped but not created, replaced or restored again. First drop the view `pagelayer_dropped_index_NAME`, as the error says.

## Symptom

A regression of [failed-index-rebuild-admits-duplicates](failed-index-rebuild-admits-duplicates.md). `DROP TABLE reports` succeeds. Then `CREATE TABLE reports`, `CREATE OR REPLACE TABLE`, an ingest that creates or replaces it, and `table restore` fail with "table main.reports accepts only deletes", although no such table exists. A failover does not clear it.
0.3.0 runs the two statements and the replacing ingest.

## Cause

The record names its table by text, and DROP TABLE leaves it (`find_record`, `crates/engine/src/index_records.rs`).

## Fix

Not attempted yet. Drop a table's records in the transaction that drops or replaces the table. Ignoring a record while its table is missing is not enough: it would apply to the new table.

## Cost

Not measured.
