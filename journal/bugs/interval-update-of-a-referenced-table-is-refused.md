# Some valid updates of an INTERVAL are refused as inexact

- Id: new
- Section: writes
- Rank: 3
- Status: open
- Found by: a model that checked the changed tests and the fixed entries
- Test: `tests/regressions/test_interval_update_of_a_referenced_table_is_refused.py`
- Known issue: In a table that a foreign key references, or in a MERGE with several WHEN MATCHED actions, an update of an INTERVAL is refused if it is inside a struct or a union or a CHECK allows only single values, and can be if the table has an UPDATE trigger. Use a plain INTERVAL column with a range CHECK, and one action in each MERGE.

## Symptom

Setting `'1 month'` to `'1 year'` in a referenced table is refused inside a struct, and with `CHECK (term IN (INTERVAL 1 MONTH, INTERVAL 1 YEAR))`. The intervals differ, so 0.3.0 stores both updates: this is a regression.
The code also has a refusal for a table with an `UPDATE` trigger. One plain `UPDATE` of such a table succeeded, so that case has no test.

## Cause

DuckDB skips an in-place update to an equal interval. The workaround needs two updates that cancel out, and refuses the statement where it has none, whatever the new value is. This remains after [an earlier fix](update-to-an-equal-interval-is-lost.md).

## Fix

None for these cases. Without the refusal, an update to an equal interval is lost. Comparing the old and new values first was not attempted.

## Cost

None.
