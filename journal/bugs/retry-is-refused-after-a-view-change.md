# The retry of a committed transaction is told to use a new key once a view reads another schema

- Id: new
- Section: writes
- Rank: 2
- Status: fixed
- Found by: a model that tested the fixes of a key's search path
- Test: `tests/regressions/test_retry_is_refused_after_a_view_change.py`

## Symptom

After `SET TimeZone`, a job commits `INSERT INTO totals FROM rates` with a key. The view `rates` then changes from `blue.rates` to `green.rates`, in that transaction or a later one.
The retry fails with "use a new key for each write", and doing so stores the rows twice. No session has a search path.
Release 0.3.0 answers it as a duplicate. This is a regression of [commit-key-ignores-the-read-schema](commit-key-ignores-the-read-schema.md).

A retry of a transaction with `DROP SCHEMA IF EXISTS ... CASCADE` is refused too, but with the advice to check the tables.

## Cause

`add_used_tables` (crates/gateway/src/sequencer/request/search_path.rs) hashes the schemas of the tables behind a view, and takes any session state for a search path.
`Keys` (crates/gateway/src/sequencer/commit/keys.rs) treats two such attempts with different hashes as different requests.

## Fix

A request with the same text and values but other schemas always gets `key_reused` with an unknown outcome, and the advice to check the tables. The case that called it a different request is removed.

## Cost

A key that is reused in another schema is refused with an unknown outcome, although that attempt had no effect.
