# A load stores a row of totals if the subtotals above it have unknown labels

- Id: new
- Section: clients
- Rank: 3
- Status: fixed
- Found by: a model that tested the fixes of file loads
- Test: `tests/regressions/test_load_stores_a_total_below_named_subtotals.py`

## Symptom

A file with the subtotals `Nord Ergebnis` and `Sued Ergebnis` and the total `Gesamtergebnis` loads, so the sum of its column is three times too large. So does one with `North` and `South` above their rows, and `Total`. 0.3.0 did the same.

## Cause

Since the [fix for half a sum](load-takes-half-a-sum-for-a-total.md), `find_total` (crates/loader/src/totals.rs:128) allows for subtotals only if another label is empty or contains one of `LABELS`.

## Fix

A labeled row is a total if the rows above it sum to one to four times its value, with at least two rows for each multiple. That needs no label or position of the subtotals, and rows of similar size, such as prices, never meet it.
A number that is the sum of those since the last such number counts as a subtotal too, which covers files in which only some groups have one.
A first attempt had only that second rule, and missed groups of one row, rounded sums, subtotals above their rows and two levels.

## Cost

Not measured.
