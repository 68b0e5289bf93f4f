# `RESET snapshot` fails for good after a snapshot that lacks the session's schema

- Id: answers-37
- Section: answers
- Rank: 3
- Status: fixed
- Found by: a model that tested the query service's reuse
- Test: `tests/regressions/test_reset_snapshot_is_refused.py`

## Symptom

`USE reports`, `SET snapshot` to an older snapshot, and `RESET snapshot`: the last one fails, and says to open a new session.

## Cause

From reading: each statement is classified on the selected snapshot, where `restore_settings` (crates/engine/src/reader/settings.rs) fails. crates/query/src/session/request.rs turns to the latest snapshot only if the selected one cannot be resolved.

## Fix

After that error, the service classifies the statement without the session's search path. It runs if it selects a snapshot or a schema, or begins or ends a transaction. That also frees a session whose schema was dropped.

## Cost

None.
