# An update of an INTERVAL can fail on the CHECK of another column

- Id: new
- Section: writes
- Rank: 3
- Status: open
- Found by: a model that checked the changed tests and the fixed entries
- Test: `tests/regressions/test_interval_update_checks_other_columns.py`
- Known issue: An update of an INTERVAL fails if an old row no longer passes another column's CHECK, such as `ts >= now()`, and the interval has a CHECK too, the statement is volatile or an upsert, or the table is partitioned. Avoid a CHECK that depends on the time.

## Symptom

`UPDATE legs SET duration = '2 days'` failed on `CHECK (departure >= now())`, with a `CHECK` on `duration` and with `random()` in the filter. This is a regression. Upserts and partitioned tables were not run.

## Cause

In these cases the workaround for equal intervals deletes and inserts the row, which evaluates every `CHECK`. This remains after [an earlier fix](interval-workaround-changes-other-results.md).

## Fix

None. The two updates that cancel out would take the whole table, or could fail themselves.

## Cost

None.
