# The true retry of a keyed transaction with `DROP INDEX IF EXISTS` is refused

- Id: new
- Section: writes
- Rank: 3
- Status: fixed
- Found by: a model that tested the fixes of writes
- Test: `tests/regressions/test_retry_that_drops_an_index_is_refused.py`

## Symptom

In a session with state, a transaction drops an index if it exists, inserts, creates the index, and commits with a key. Its retry fails with `key_reused`.
This was a regression of [keyed-transaction-over-two-schemas-is-skipped](keyed-transaction-over-two-schemas-is-skipped.md).

## Cause

The commit's tag lists the schemas of each statement that writes a table. The `DROP` writes one only in the retry, which finds the index.

## Fix

That list omits definitions with `IF EXISTS` or `IF NOT EXISTS`. Their schemas still count among those that the transaction has used.

## Cost

Two transactions that use the same schemas match if only such a definition resolves differently.
