# After a query, a reader's script drops a last result whose only column is named Count

- Id: new
- Section: answers
- Rank: 2
- Status: fixed
- Found by: a model that tested the fixes of answers
- Test: `tests/regressions/test_reader_script_changes_its_last_result.py`

## Symptom

`SELECT 1; EXECUTE counted` returns 1 if the prepared statement's only column is named `Count`. This is a regression. The tester also saw a repeated column `id` become `id_1`, which has no test.

## Cause

`_execute_after_result` (clients/python/src/pagelayer/planner_faults.py) tells a status from rows by the column's name, and passes rows through a view.

## Fix

A statement's type and tokens tell whether it returns rows, and for an EXECUTE those of its prepared statement. One that does runs as usual, so the view is gone.

## Cost

None.
