# In SQLAlchemy's pool, one checkout's `USE` reaches later checkouts

- Id: new
- Section: clients
- Rank: 2
- Status: fixed
- Found by: a model that read the Python package
- Test: `tests/regressions/test_pool_keeps_a_checkouts_schema.py`

## Symptom

After `USE trial` in one checkout of `create_engine`, the next one read `trial.orders` for `orders`. In 0.3.0 that ended at the next seal.

## Cause

A pooled connection is a `Reader`, whose [search path now lasts across refreshes](reader-refresh-resets-schema.md).

## Fix

Each checkout restores the search path of the connection's first checkout, so a `USE` in a `connect` listener still holds.

## Cost

One local query for each checkout. Not measured.
