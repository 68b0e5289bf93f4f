# `UPDATE t SET interval_column = ? WHERE id = ?` fails, or is lost, on a referenced table

- Id: new
- Section: writes
- Rank: 2
- Status: fixed
- Found by: a model that tested the fixes of writes
- Test: `tests/regressions/test_interval_update_misnumbers_parameters.py`

## Symptom

The update failed with a conversion error. If the first parameter converted to the key's type, an equal interval was acknowledged and lost.
This is a regression of [update-to-an-equal-interval-is-lost](update-to-an-equal-interval-is-lost.md), and in no release.

## Cause

The query for the statement's rows copied the filter without the `SET` clause, so its `?` took the first parameter.

## Fix

The markers are numbered first, as for a partitioned table.

## Cost

Not measured.
