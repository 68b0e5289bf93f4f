# A `Reader` loses its schema at a refresh, and reads another table

- Id: answers-8
- Section: answers
- Rank: 1
- Status: fixed
- Found by: a model that tested the mount
- Test: `tests/regressions/test_reader_refresh_resets_schema.py`

## Symptom

After `USE freight.sales` and any seal, `FROM orders` read `main.orders`.

## Cause

`refresh` ended with `USE freight`. Its `USE memory` also selected a stored schema of that name, and a refresh in a transaction lost the catalog at the rollback.

## Fix

`refresh` restores the search path. If the snapshot lacks one of its schemas, it raises an error and leaves no stored schema selected, and the next refresh tries again.
It uses `memory.main`, and refuses to switch snapshots in a transaction.

## Cost

Three more local queries for each refresh that switches snapshots; not measured.
