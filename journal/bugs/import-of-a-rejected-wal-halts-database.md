# `import` of a file whose WAL DuckDB rejects succeeds, and halts the database

- Id: availability-14
- Section: availability
- Rank: 2
- Status: fixed
- Found by: a model that tested the operator's tools
- Test: `tests/regressions/test_import_of_a_rejected_wal_halts_database.py`

## Symptom

`import` of a file beside another database's WAL exited with 0. Every later statement failed.

## Cause

`read_page` checks only the database file, and the commit precedes the engine's first open.

## Fix

The fix of [imported-keys-name-foreign-sequences](imported-keys-name-foreign-sequences.md) cured it: the gateway opens the uploaded files in a second engine before it commits, and refuses a file that it cannot open. The test fails on 0.3.0 and passes now. The original script passes too. That check caused [import-refuses-a-small-block-size](import-refuses-a-small-block-size.md).

## Cost

Not measured.
