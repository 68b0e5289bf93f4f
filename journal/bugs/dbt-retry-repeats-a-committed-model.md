# `dbt retry` appends an incremental model's rows twice if a hook follows its commit

- Id: new
- Section: clients
- Rank: 2
- Status: open
- Found by: a model that tested the clients and connectors
- Test: `tests/regressions/test_dbt_retry_repeats_a_committed_model.py`
- Known issue: If a failover hits the commit of an incremental dbt model that has an `after_commit` hook, the model fails although its rows are stored, and `dbt retry` appends them again. Give it a `unique_key`, or filter on `is_incremental()`.

## Symptom

The gateway dies before it acknowledges the COMMIT of a model with `incremental_strategy='append'` and the hook `after_commit("ANALYZE {{ this }}")`. dbt reports that the model failed, with "the call had no effect". `dbt retry`, which the manual advises, succeeds and leaves the day's rows twice.
Without that hook the run succeeds, and stores them once. Release 0.3.0 does the same. A model that is idempotent is not affected.

## Cause

An incremental model creates a temporary table, so its session has state. `_resolve_failed_commit` (clients/python/src/pagelayer/dbapi/session.py) finds that the commit took effect, but abandons the session. The hook then fails in `check_usable` (line 177), and dbt marks the whole model as failed.

## Fix

Not attempted yet. In the plugin, replace a lost session after a successful commit if its only state is dbt's temporary table. The manual should also say that `dbt retry` needs idempotent models.

## Cost

Not measured.
