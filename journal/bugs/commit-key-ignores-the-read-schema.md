# A transaction that reuses a key and reads another schema's table is acknowledged, and not stored

- Id: new
- Section: writes
- Rank: 2
- Status: fixed
- Found by: a model that tested the fixes of writes
- Test: `tests/regressions/test_commit_key_ignores_the_read_schema.py`

## Symptom

A job commits `INSERT INTO main.totals FROM orders` after `USE east`, and with the same key after `USE west`. Both commits succeed, and the second stores nothing. In autocommit mode it is refused.
Release 0.3.0 does the same. This is a variant of [key-fingerprint-ignores-the-schema](key-fingerprint-ignores-the-schema.md).

## Cause

`add_written_tables` (crates/gateway/src/sequencer/request/search_path.rs) covers only the schemas of the written tables.

## Fix

A commit's fingerprint has the schemas of all tables that its writing statements use, also those that they only read. A macro, a sequence or a view without tables still does not count.

## Cost

Not measured.
