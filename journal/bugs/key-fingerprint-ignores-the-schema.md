# A key's fingerprint ignores the session's schema, so a write to another table is skipped

- Id: writes-28
- Section: writes
- Rank: 2
- Status: fixed
- Found by: a model that tested the Python package
- Test: `tests/regressions/test_key_fingerprint_ignores_the_schema.py`

## Symptom

A job loads one file into `scans` of two schemas, selects each with `USE`, and passes the file's name as the key. The second call returns, and its table stays empty. With qualified names it is refused with `key_reused`.

## Cause

Inferred: the fingerprint (crates/gateway/src/sequencer/commit/keys.rs) has the name as written, not the table that it resolves to.

## Fix

In a session with a search path, `add_search_path` binds the write on the session's connection and on one without state. If the tables differ, the fingerprint includes the search path.
If they are equal, or the write no longer binds, a retry matches with or without it. Statements after a script's own `USE` do not count. A commit's fingerprint includes the schemas that a session with state has written.

[retry-is-refused-for-its-session-state](retry-is-refused-for-its-session-state.md) has since changed how those are compared.

The first version broke `connect`, which fetches the outcome of a stored write in a new session. The package's generated keys now start with `random-`, and such keys are exempt, which also saves them the bindings.

## Cost

Two more bindings of each statement that has a user's key, after a `USE`. Not measured. The stored format is unchanged, but a key that 0.3.0 recorded after a `USE` [did not match its retry](key-of-an-earlier-release-is-refused.md).
