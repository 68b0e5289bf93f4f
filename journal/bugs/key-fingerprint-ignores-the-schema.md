# A key's fingerprint ignores the session's schema, so a write to another table is skipped

- Id: writes-28
- Section: writes
- Rank: 2
- Status: open
- Found by: a model that tested the Python package
- Test: `tests/regressions/test_key_fingerprint_ignores_the_schema.py`
- Known issue: A write that reuses an idempotency key and an unqualified table name after `USE` of another schema is acknowledged as a duplicate, and not stored. Qualify table names, or put the schema into the key.

## Symptom

A job loads one file into `scans` of two schemas, selects each with `USE`, and passes the file's name as the key. The second call returns, and its table stays empty. With qualified names it is refused with `key_reused`.

## Cause

Inferred: the fingerprint (crates/gateway/src/sequencer/commit/keys.rs) has the name as written, not the table that it resolves to.

## Fix

Not attempted yet. Include the resolved table, or the search path, in the fingerprint.

## Cost

Not measured.
