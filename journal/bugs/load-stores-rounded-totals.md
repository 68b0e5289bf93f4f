# A row of totals is stored if its sum is rounded or a footer follows it

- Id: new
- Section: clients
- Rank: 2
- Status: fixed
- Found by: a model that tested the fixes of file loads
- Test: `tests/regressions/test_load_stores_rounded_totals.py`

## Symptom

Not a regression. A spreadsheet sums unrounded values, so `Total,61.00` follows 10.33, 20.33 and 30.33. It is stored, as is a total above a footer, in the first row, or with the label `Total all regions`.

## Cause

`find_total` (crates/loader/src/totals.rs) examines only the last row, with a relative tolerance of 1e-6 and labels of at most two words.

## Fix

The check examines the last row with a number among the last 10, and takes any label whose first word is one such as `Total`. A labeled sum of fractions may differ by half a unit of the last decimal place for each row, up to 1%.

A total in the first row is stored, as the manual says. Refusing it would leave no way to load a row that only looks like a total.

## Cost

Not measured.
