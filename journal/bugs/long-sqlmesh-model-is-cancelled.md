# The WAL limit cancels a long time-range model of SQLMesh

- Id: new
- Section: clients
- Rank: 3
- Status: fixed
- Found by: a model that tested the fixes of the Python package
- Test: `tests/regressions/test_long_sqlmesh_model_is_cancelled.py`

## Symptom

With `--wal-limit=64KiB` and a client that updates another table, the restatement of a model whose query takes 10 s fails with "it blocked checkpoints until the WAL exceeded the WAL limit". It succeeds on 0.3.0, so this is a regression. By docs/guide/writing.md, the default limit is reached after about five minutes at 150,000 rows/s.

## Cause

[The fix for split commits](sqlmesh-publishes-half-of-a-model-run.md) begins a transaction at the DELETE (`delete_from` in clients/python/src/pagelayer/sqlmesh.py), and the model's query runs in it. Only an autocommit statement moves to a second engine.

## Fix

The adapter stores the query's rows in a helper table with autocommit. The transaction has only the DELETE and the INSERT from that table. A model that reads its own table must see the DELETE, so its query stays in the transaction, where the WAL limit can still cancel it.

## Cost

The rows are written twice. Not measured.
