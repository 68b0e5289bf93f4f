# A transaction that reuses a key and reads another schema's table is acknowledged, and not stored

- Id: new
- Section: writes
- Rank: 2
- Status: open
- Found by: a model that tested the fixes of writes
- Test: `tests/regressions/test_commit_key_ignores_the_read_schema.py`
- Known issue: A transaction that reuses an idempotency key after `USE` of another schema is skipped as a duplicate if only the tables that it reads differ. Qualify table names, or put the schema into the key.

## Symptom

A job commits `INSERT INTO main.totals FROM orders` after `USE east`, and with the same key after `USE west`. Both commits succeed, and the second stores nothing. In autocommit mode it is refused.
Release 0.3.0 does the same. This is a variant of [key-fingerprint-ignores-the-schema](key-fingerprint-ignores-the-schema.md).

## Cause

`add_written_tables` (crates/gateway/src/sequencer/request/search_path.rs) covers only the schemas of the written tables.

## Fix

Not attempted yet. Cover the search path of each statement of the transaction, as for a statement in autocommit mode.

## Cost

Not measured.
