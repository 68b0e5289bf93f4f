# A load stores a row of totals if a footer with a number follows it

- Id: new
- Section: clients
- Rank: 2
- Status: fixed
- Found by: a model that tested the fixes of file loads
- Test: `tests/regressions/test_load_stores_a_total_above_a_footer.py`

## Symptom

`Total,30` above `Rows,2` was stored, which doubled the sum. 0.3.0 does the same.

## Cause

Only the last row with numbers was examined.

## Fix

Each labeled row among the last 10 is compared with the rows above it, in one pass.

## Cost

A file with a total's label in one of its last 10 rows is read once more. A row of data there that equals the sum of those above it must be moved up.
