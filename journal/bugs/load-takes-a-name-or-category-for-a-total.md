# A load takes a name or a category for a row of totals

- Id: new
- Section: clients
- Rank: 3
- Status: fixed
- Found by: a model that tested the fixes of the clients and file loads
- Test: `tests/regressions/test_load_stores_a_total_below_named_subtotals.py`

## Symptom

Regressions: `Total,1.81,10` below four stations with 20 pumps was refused, and so was a short file with a category `Total` for each day.

## Cause

An [earlier fix](load-stores-a-total-below-named-subtotals.md) allowed for subtotals by the row count alone, and tested each of the last 10 rows.

## Fix

Without another sign of subtotals, the first numbers of the column must form a group with a subtotal above or below it, within 1%. A row whose label a later row with numbers repeats is not tested.

## Cost

A total is stored, as in 0.3.0, if a later row has the same label and is no total of the whole file.
