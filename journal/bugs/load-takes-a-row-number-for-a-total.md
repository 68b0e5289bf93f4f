# A last row of data is refused as a total because of one column

- Id: new
- Section: clients
- Rank: 3
- Status: fixed
- Found by: a model that tested the fixes of file loads
- Test: `tests/regressions/test_load_takes_a_row_number_for_a_total.py`

## Symptom

A regression: `3,Total SA,12.75` after the ids 1 and 2 is refused, because 3 is their sum. The rows `net,100`, `tax,19`, `total,119` of a table of measures are refused too, and no option accepts the file.

## Cause

With a label in any cell, `find_total` (crates/loader/src/totals.rs:101) needs only one matching column.

## Fix

A column of consecutive numbers is no total if it is left of the label, or if the row has another number.

The rows `net,100`, `tax,19`, `total,119` stay refused on purpose: they cannot be told from a total, and storing totals was the worse bug. No option was added; the error advises to move the row up.

## Cost

Not measured.
