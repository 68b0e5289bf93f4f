# Valid updates of a referenced table are refused as inexact

- Id: new
- Section: writes
- Rank: 3
- Status: fixed
- Found by: a model that tested the fixes of writes
- Test: `tests/regressions/test_interval_workaround_refuses_updates.py`

## Symptom

An update of an `ENUM('CRON', 'INTERVAL')` was refused. So was one of an interval at the bound of its `CHECK`, and an update of another column without a plan.
This is a regression of [update-to-an-equal-interval-is-lost](update-to-an-equal-interval-is-lost.md), and in no release.

## Cause

The engine searched a type's text for `INTERVAL`, always added a microsecond, and assumed that a statement without a plan sets every column.

## Fix

It examines the type's structure, chooses a value that passes the `CHECK`, and counts only the columns that such a statement names. A row for which no such value is found is still refused, as with an `IN` list if all rows have one value.

## Cost

Not measured.
