# The retry of a committed transaction is told to use a new key once a view reads another schema

- Id: new
- Section: writes
- Rank: 2
- Status: open
- Found by: a model that tested the fixes of a key's search path
- Test: `tests/regressions/test_retry_is_refused_after_a_view_change.py`
- Known issue: After any `SET`, the retry of a keyed transaction is refused as "a different request" if a view that it reads now uses another schema, although its write is stored. Check the rows before you use a new key.

## Symptom

After `SET TimeZone`, a job commits `INSERT INTO totals FROM rates` with a key. The view `rates` then changes from `blue.rates` to `green.rates`, in that transaction or a later one.
The retry fails with "use a new key for each write", and doing so stores the rows twice. No session has a search path.
Release 0.3.0 answers it as a duplicate. This is a regression of [commit-key-ignores-the-read-schema](commit-key-ignores-the-read-schema.md).

A retry of a transaction with `DROP SCHEMA IF EXISTS ... CASCADE` is refused too, but with the advice to check the tables.

## Cause

`add_used_tables` (crates/gateway/src/sequencer/request/search_path.rs) hashes the schemas of the tables behind a view, and takes any session state for a search path.
`Keys` (crates/gateway/src/sequencer/commit/keys.rs) treats two such attempts with different hashes as different requests.

## Fix

Not attempted yet. Suggested: count only a search path as state, or give this refusal the outcome `unknown` too.

## Cost

Not measured.
