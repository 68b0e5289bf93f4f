# A load stores a row of totals if the subtotals above it have unknown labels

- Id: new
- Section: clients
- Rank: 3
- Status: open
- Found by: a model that tested the fixes of file loads
- Test: `tests/regressions/test_load_stores_a_total_below_named_subtotals.py`
- Known issue: `load` can store a row of totals as data if the subtotals above it have two levels, or lack a word such as `Total` and are rounded, above their rows or after a single row. Remove subtotals and totals from the file.

## Symptom

A file with the subtotals `Nord Ergebnis` and `Sued Ergebnis` and the total `Gesamtergebnis` loads, so the sum of its column is three times too large. So does one with `North` and `South` above their rows, and `Total`. 0.3.0 did the same.

## Cause

Since the [fix for half a sum](load-takes-half-a-sum-for-a-total.md), `find_total` (crates/loader/src/totals.rs:128) allows for subtotals only if another label is empty or contains one of `LABELS`.

## Fix

Partly fixed. A number that is the sum of the two or more numbers since the last such number also counts as a subtotal, whatever its label.
Open: a first group with one row or a rounded sum hides all later subtotals, subtotals above their rows are missed, and two levels would need the factor 4.

## Cost

Not measured.
