# A large ingest fires a statement trigger several times

- Id: writes-35
- Section: writes
- Rank: 2
- Status: fixed
- Found by: a model that tested SQL on the gateway
- Test: `tests/regressions/test_large_ingest_fires_statement_trigger_twice.py`

## Symptom

A trigger that records each load's row count has two rows after one ingest of 192 MB.

## Cause

`Load::run` (crates/gateway/src/sequencer/transaction/operation.rs) sends the rows through `RowGroupWriter`, which makes one INSERT of each 160 MiB.

## Fix

A load into a table with triggers fills a temporary table with the target's column types, and inserts from it in one statement. The same transaction drops that table.

## Cost

Such a load holds its rows twice in the engine's memory or spill space. Not measured.
