# A name that contains `sum` makes a load refuse a last row of data as a total

- Id: new
- Section: clients
- Rank: 3
- Status: fixed
- Found by: a model that tested the fixes of file loads
- Test: `tests/regressions/test_load_takes_a_name_for_a_subtotal.py`

## Symptom

A regression: 0.3.0 loaded `Consumers Coop,1.79`, `BP,1.82`, `Total,1.80`. The error now says that 1.80 is the sum of the values above it. `TotalEnergies` has the same effect.

## Cause

`has_label_word` (crates/loader/src/totals.rs:56), from the [fix for half a sum](load-takes-half-a-sum-for-a-total.md), matches substrings.

## Fix

A label counts as a subtotal's only if a word is `sum`, or ends with another word of a total, as `Subtotale` does. A first version demanded the whole word, and stored the total below such subtotals. `Dim Sum House` still counts.

## Cost

None.
