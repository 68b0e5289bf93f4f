# `RESET snapshot` fails for good after a snapshot that lacks the session's schema

- Id: answers-37
- Section: answers
- Rank: 3
- Status: open
- Found by: a model that tested the query service's reuse
- Test: `tests/regressions/test_reset_snapshot_is_refused.py`
- Known issue: After `USE` of a schema and `SET snapshot` to a snapshot that lacks it, every statement of the session fails, also `RESET snapshot`. Open a new session.

## Symptom

`USE reports`, `SET snapshot` to an older snapshot, and `RESET snapshot`: the last one fails, and says to open a new session.

## Cause

From reading: each statement is classified on the selected snapshot, where `restore_settings` (crates/engine/src/reader/settings.rs) fails. crates/query/src/session/request.rs turns to the latest snapshot only if the selected one cannot be resolved.

## Fix

Not attempted yet. Classify control statements without the session's search path, or refuse that `SET snapshot`.

## Cost

Not measured.
