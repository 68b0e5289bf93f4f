# A row of totals is stored if its sum is rounded or a footer follows it

- Id: new
- Section: clients
- Rank: 2
- Status: open
- Found by: a model that tested the fixes of file loads
- Test: `tests/regressions/test_load_stores_rounded_totals.py`
- Known issue: `load` stores a row of totals whose sum is rounded, whose label has three words, or that is not the last row, which doubles sums. Remove such rows first.

## Symptom

Not a regression. A spreadsheet sums unrounded values, so `Total,61.00` follows 10.33, 20.33 and 30.33. It is stored, as is a total above a footer, in the first row, or with the label `Total all regions`.

## Cause

`find_total` (crates/loader/src/totals.rs) examines only the last row, with a relative tolerance of 1e-6 and labels of at most two words.

## Fix

Not attempted yet. Allow half a unit of the last digit for each row, examine the last row that has a number, and accept any label that starts with `Total`.

## Cost

Not measured.
