# The key of a commit does not cover `SELECT setval`

- Id: new
- Section: writes
- Rank: 3
- Status: fixed
- Found by: a model that tested the gateway's commits
- Test: `tests/regressions/test_commit_key_ignores_setval.py`

## Symptom

Two transactions with `SELECT setval` of 500 and of 900 committed with one key, and neither got `key_reused`. 0.3.0 has the bug too.

## Cause

`ExplicitTransactions::run_in_transaction` hashes only the operations that have a row count.

## Fix

The commit's tag covers each query that calls `setval`. The values' hash still omits it, so that a retry matches across an upgrade.

A transaction with only such queries, or with `nextval`, stored a fingerprint without values, which matches every commit. So an `INSERT` with that key was acknowledged and not stored. Its fingerprint now covers those queries.

## Cost

The retry of a transaction with such a `setval` must have the first attempt's search path.
