# Readers see a SQLMesh model without its rows while it is restated

- Id: new
- Section: clients
- Rank: 2
- Status: fixed
- Found by: a model that tested the clients and connectors
- Test: `tests/regressions/test_sqlmesh_publishes_half_of_a_model_run.py`

## Symptom

With the guide's configuration, `sqlmesh plan --restate-model` of an `INCREMENTAL_BY_TIME_RANGE` model deletes the interval, commits, and then runs the model's query. Each snapshot in between shows the production view without those rows, and a dashboard reports 0. On a local file no reader could open the database meanwhile. Each snapshot is still a prefix of the commits, so no core guarantee is broken; the dbt plugin avoids the same state on purpose (journal/python-connection.md). From reading, a `lookback` and `INCREMENTAL_BY_UNIQUE_KEY` do it in ordinary runs.

## Cause

`ConnectionConfig` (clients/python/src/pagelayer/sqlmesh.py:12) keeps SQLMesh's `DuckDBEngineAdapter`, which has `SUPPORTS_TRANSACTIONS = False`.

## Fix

The package's SQLMesh adapter (sqlmesh.py) begins a transaction at the DELETE of a replacement by time range, key or partition, and commits it after the INSERT. SQLMesh's helper tables are dropped after that transaction, so a failed one hides no error and leaves no table. A replacement that a failover ends is repeated, as its separate statements were.

`SUPPORTS_TRANSACTIONS = True` was rejected after reading SQLMesh: it also encloses hooks that need a checkpoint, comments whose errors SQLMesh ignores, and Python models, during which the transaction would be idle.

## Cost

A time-range model's rows are [written twice](long-sqlmesh-model-is-cancelled.md). Not measured.
