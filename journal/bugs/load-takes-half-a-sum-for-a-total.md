# A last row of data is refused as a total if it is half the sum of the others

- Id: new
- Section: clients
- Rank: 3
- Status: fixed
- Found by: a model that tested the fixes of file loads
- Test: `tests/regressions/test_load_takes_half_a_sum_for_a_total.py`

## Symptom

A regression: 0.3.0 loaded `Shell,1.79`, `BP,1.82`, `Total,1.80`. The error now says that 1.80 is the sum of the values above it. `Shell,1`, `BP,1`, `Total SA,1` is refused too.

## Cause

`find_total` (crates/loader/src/totals.rs:113) allows for subtotals with the factor 3, without checking that another row has a label.

## Fix

`find_total` allows for subtotals only if an earlier row has a total's word or nothing in the label's column, or an empty first cell.

## Cost

Not measured.
