# Readers see a SQLMesh model without its rows while it is restated

- Id: new
- Section: clients
- Rank: 2
- Status: open
- Found by: a model that tested the clients and connectors
- Test: `tests/regressions/test_sqlmesh_publishes_half_of_a_model_run.py`
- Known issue: SQLMesh commits the DELETE and the INSERT of an incremental model separately, so snapshots lack the interval's rows while its query runs. Use `kind FULL` for models that dashboards read.

## Symptom

With the guide's configuration, `sqlmesh plan --restate-model` of an `INCREMENTAL_BY_TIME_RANGE` model deletes the interval, commits, and then runs the model's query. Each snapshot in between shows the production view without those rows, and a dashboard reports 0. On a local file no reader could open the database meanwhile. Each snapshot is still a prefix of the commits, so no core guarantee is broken; the dbt plugin avoids the same state on purpose (journal/python-connection.md). From reading, a `lookback` and `INCREMENTAL_BY_UNIQUE_KEY` do it in ordinary runs.

## Cause

`ConnectionConfig` (clients/python/src/pagelayer/sqlmesh.py:12) keeps SQLMesh's `DuckDBEngineAdapter`, which has `SUPPORTS_TRANSACTIONS = False`.

## Fix

Not attempted yet. Return a subclass with `SUPPORTS_TRANSACTIONS = True` from `_engine_adapter`, and check SQLMesh's state tables and DDL under it.

## Cost

Not measured.
