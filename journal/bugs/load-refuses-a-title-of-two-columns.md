# A load refuses a title such as `Generated,2026-01-05` above a header of two columns

- Id: new
- Section: clients
- Rank: 3
- Status: open
- Found by: a model that checked the changed tests and the fixed entries
- Test: `tests/regressions/test_load_refuses_a_title_of_two_columns.py`
- Known issue: `load` refuses a title directly above the header if it fills and fits the columns, such as `Generated,2026-01-05` above `customer,day`. Set `--header-line 2`.

## Symptom

`Report year,2026`, `Generated,2026-01-05` and `Printed on,2026-01-05` are refused as data. The manual of 0.3.0 says that title rows are ignored, so this is a regression.
Seven test cases had such files, and were given a third column. Three of their original files are this bug's test.

## Cause

The row has the form of a row of data above the header, such as `Export,5`, which was skipped without a message. This remains after [an earlier fix](load-drops-first-row-with-a-title-word.md).

## Fix

None. An earlier version skipped the row if its first cell was a label, and lost `Export,5`. A shorter list of labels would load these files, but any list loses a row whose value is on it.

This bug and that one demand opposite results for the same bytes: above `customer,day`, the line `Generated,2026-01-05` is a title in one file and a customer's row in another. A load must account for every row, so the refusal stays, and names the option and the line.

## Cost

None.
