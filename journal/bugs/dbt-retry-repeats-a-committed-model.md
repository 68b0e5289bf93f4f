# `dbt retry` appends an incremental model's rows twice if a hook follows its commit

- Id: new
- Section: clients
- Rank: 2
- Status: fixed
- Found by: a model that tested the clients and connectors
- Test: `tests/regressions/test_dbt_retry_repeats_a_committed_model.py`

## Symptom

The gateway dies before it acknowledges the COMMIT of a model with `incremental_strategy='append'` and the hook `after_commit("ANALYZE {{ this }}")`. dbt reports that the model failed, with "the call had no effect". `dbt retry`, which the manual advises, succeeds and leaves the day's rows twice.
Without that hook the run succeeds, and stores them once. Release 0.3.0 does the same. A model that is idempotent is not affected.

## Cause

An incremental model creates a temporary table, so its session has state. `_resolve_failed_commit` (clients/python/src/pagelayer/dbapi/session.py) finds that the commit took effect, but abandons the session. The hook then fails in `check_usable` (line 177), and dbt marks the whole model as failed.

## Fix

The session records which state the user's statements may have created. After a commit, the plugin marks dbt's temporary tables as no longer needed. A session that is lost with no other state is replaced, and the statement is repeated under its key. The session is not closed at the commit, because a materialization may still use its table.

A hook that fails for another reason, or other session state from a hook, still fails a model that has committed, as on a local file.

## Cost

None.
