# The record of a dropped UNIQUE index outlives its table, and refuses a new table of that name

- Id: new
- Section: availability
- Rank: 3
- Status: fixed
- Found by: a model that tested the fixes of dropped indexes and replaced storage nodes
- Test: `tests/regressions/test_dropped_index_record_outlives_its_table.py`

## Symptom

A regression of [failed-index-rebuild-admits-duplicates](failed-index-rebuild-admits-duplicates.md). `DROP TABLE reports` succeeds. Then `CREATE TABLE reports`, `CREATE OR REPLACE TABLE`, an ingest that creates or replaces it, and `table restore` fail with "table main.reports accepts only deletes", although no such table exists. A failover does not clear it.
0.3.0 runs the two statements and the replacing ingest.

## Cause

The record names its table by text, and DROP TABLE leaves it (`find_record`, `crates/engine/src/writer/index_records.rs`).

## Fix

A statement or an ingest that drops or replaces a table drops its records in the same transaction (`run_definition`, which compares the table's id before and after). `CREATE OR REPLACE TABLE` and a replacing ingest are no longer refused for such a table.

## Cost

None in a database without records.
