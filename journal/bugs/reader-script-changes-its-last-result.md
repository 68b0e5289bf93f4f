# After a query, a reader's script drops a last result whose only column is named Count

- Id: new
- Section: answers
- Rank: 2
- Status: open
- Found by: a model that tested the fixes of answers
- Test: `tests/regressions/test_reader_script_changes_its_last_result.py`
- Known issue: In a script of `reader.execute`, an `EXECUTE` or `RETURNING` after a query returns that query's rows if its only column is named `Count`, and renames a repeated column. Run it in a call of its own.

## Symptom

`SELECT 1; EXECUTE counted` returns 1 if the prepared statement's only column is named `Count`. This is a regression. The tester also saw a repeated column `id` become `id_1`, which has no test.

## Cause

`_execute_after_result` (clients/python/src/pagelayer/planner_faults.py) tells a status from rows by the column's name, and passes rows through a view.

## Fix

Not attempted, for lack of time. The change that caused it stays, because a script without it got no planner workaround, and so wrong rows for more ordinary statements.

## Cost

None.
