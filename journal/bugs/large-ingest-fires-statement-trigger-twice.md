# A large ingest fires a statement trigger several times

- Id: writes-35
- Section: writes
- Rank: 2
- Status: open
- Found by: a model that tested SQL on the gateway
- Test: `tests/regressions/test_large_ingest_fires_statement_trigger_twice.py`
- Known issue: An ingest above 160 MiB (32 MiB beside other large ones) fires a FOR EACH STATEMENT trigger once for each part. Ingest into a staging table, and run one `INSERT ... SELECT`.

## Symptom

A trigger that records each load's row count has two rows after one ingest of 192 MB.

## Cause

`Load::run` (crates/gateway/src/sequencer/transaction/operation.rs) sends the rows through `RowGroupWriter`, which makes one INSERT of each 160 MiB.

## Fix

Not attempted yet. For a table with triggers, collect the rows in a temporary table and insert once, or refuse.

## Cost

Not measured.
