# `table restore` matches idempotency keys to tables by name

- Id: writes-25
- Section: writes
- Rank: 2
- Status: fixed
- Found by: a model that tested the documented limitations
- Test: `tests/regressions/test_table_restore_matches_keys_by_name.py`

## Symptom

A keyed load, a rename of its table and a `table restore` of the old name: the retry gets `key_reused` with `not_applied`, although the renamed table has the rows. A restore of `a.orders` refuses the keys of `b.orders`. A restore of any table refuses the key of a script that drops a scratch table.

## Cause

From reading: the gateway compares the retried request's table names, without their schema, with the restored name (crates/gateway/src/sequencer/request/requests.rs, commit/keys.rs). A script that it cannot analyse counts as writing every table.

## Fix

The outcome is `not_applied` only for an ingest after the last commit that redefined several names, as a rename does, and in the restore's term. Otherwise it is `unknown`.

A restore stores its table's schema, and a keyed script that changes the catalog stores a Bloom filter of the names that it wrote (`commit/restore_records.rs`). A duplicate is refused only if they match.
The schema counts only if the request qualifies the name, because the first attempt's session may have had another search path. A script whose table another request has dropped is still refused, with the outcome `unknown`.

`test_stored_write_that_is_refused_after_a_table_restore_has_an_unknown_outcome` expected the refusal of a script that did not write the restored table. That script now writes it too.

## Cost

One more row of the key table for each table restore and each keyed script that changes the catalog. 0.3.0 reads these rows as unknown keys.
