# A last row of data is refused as a total because of one column

- Id: new
- Section: clients
- Rank: 3
- Status: open
- Found by: a model that tested the fixes of file loads
- Test: `tests/regressions/test_load_takes_a_row_number_for_a_total.py`
- Known issue: `load` refuses a last row with a value such as `Total SA` if any number in it is the sum of those above, such as the id 3 after 1 and 2. No option overrides it: reorder the rows.

## Symptom

A regression: `3,Total SA,12.75` after the ids 1 and 2 is refused, because 3 is their sum. The rows `net,100`, `tax,19`, `total,119` of a table of measures are refused too, and no option accepts the file.

## Cause

With a label in any cell, `find_total` (crates/loader/src/totals.rs:101) needs only one matching column.

## Fix

Not attempted yet. Ignore a column that counts the rows, or columns left of the label, and provide a way to accept the row.

## Cost

Not measured.
