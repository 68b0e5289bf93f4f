# `table restore` matches idempotency keys to tables by name

- Id: writes-25
- Section: writes
- Rank: 2
- Status: open
- Found by: a model that tested the documented limitations
- Test: `tests/regressions/test_table_restore_matches_keys_by_name.py`
- Known issue: After `table restore`, a retried keyed write can be refused although it is stored, even as `not_applied`, if its table was renamed, has the restored name in another schema, or its script drops a table. Check the table before you rewrite.

## Symptom

A keyed load, a rename of its table and a `table restore` of the old name: the retry gets `key_reused` with `not_applied`, although the renamed table has the rows. A restore of `a.orders` refuses the keys of `b.orders`. A restore of any table refuses the key of a script that drops a scratch table.

## Cause

From reading: the gateway compares the retried request's table names, without their schema, with the restored name (crates/gateway/src/sequencer/request/requests.rs, commit/keys.rs). A script that it cannot analyse counts as writing every table.

## Fix

Not attempted yet. Record each key's qualified written tables at its commit, and answer `unknown` if the schema changed between the write and the restore.

## Cost

Not measured.
