# A reader's script returns no rows if its query is not its last statement

- Id: new
- Section: answers
- Rank: 1
- Status: fixed
- Found by: a model that tested the fixes of query answers
- Test: `tests/regressions/test_reader_script_drops_its_rows.py`

## Symptom

`reader.execute("BEGIN; SELECT 42; COMMIT")` returns no row, and a pandas Series as parameters raises ValueError. Both are regressions of the readers' planner workarounds, and were never released.

## Cause

The reader ran each statement by itself, and returned the last one's result. DuckDB returns the last result that has rows. The code also tested the truth value of the parameters.

## Fix

The statement that may give the result runs in one call with all later ones (clients/python/src/pagelayer/planner_faults.py).
That caused [another bug](reader-script-skips-planner-workarounds.md), whose fix runs each statement by itself and keeps the stored result.

## Cost

See that bug.
