# A failed script that ends with `ROLLBACK` keeps its `USE` and variables

- Id: new
- Section: writes
- Rank: 3
- Status: fixed
- Found by: a model that tested the fixes of the gateway's commits
- Test: `tests/regressions/test_failed_rollback_script_keeps_its_settings.py`

## Symptom

`BEGIN; USE staging; SELECT error('invalid'); ROLLBACK` failed as `not_applied`, and the session then used `staging`. With `COMMIT` it uses `main`, as the manual says. 0.3.0 has the bug too.

## Cause

Such a block runs as an explicit transaction, which restores no settings. [The earlier fix](failed-script-keeps-its-first-transaction.md) reports `unknown` for it only if the script has several blocks (`may_keep_state` in `crates/gateway/src/sequencer/request/requests.rs`).

## Left open in 0.3.1

None. Reporting `unknown` here too was rejected: each error of a dry run in a session with state would become an unknown outcome, and the manual's promise, that the settings are undone, would still not hold. That needs such a block to save and restore them, which was not tried.

## Fix

If a script changes its session's state, a block that rolls back saves the settings and variables first, and restores them if it fails (`run_and_roll_back` in `crates/gateway/src/sequencer/request/requests.rs`).

## Cost

A few more engine calls for such a block. Not measured.
