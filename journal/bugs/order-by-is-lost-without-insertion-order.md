# ORDER BY is lost with `preserve_insertion_order = false`

- Id: clients-9
- Section: clients
- Rank: 1
- Status: fixed
- Found by: a model that tested the Python package
- Test: `tests/regressions/test_order_by_is_lost_without_insertion_order.py`

## Symptom

A sorted result of 1,000,000 rows arrived unsorted from `df()`, a relation and `COPY TO`.

## Cause

The local instance scans the gateway's rows again without an ORDER BY, which that setting allows it to reorder.

## Fix

The setting is accepted, but stays true: it only permits another order. Switching it for each scan was rejected, because it is global and cursors run concurrently.

## Cost

A large local statement no longer saves memory by that setting; not measured.
