# A new or fractional column takes `12.500` as a fraction, even if the point groups digits

- Id: new
- Section: clients
- Rank: 2
- Status: fixed
- Found by: a model that tested the fixes of clients
- Test: `tests/regressions/test_load_guesses_numbers_and_separators.py`

## Symptom

`12.500` and `1.250` go into a `DECIMAL(12, 2)` column as 12.50 and 1.25. If the point groups digits, that is 1,000 times too little. Release 0.3.0 does the same.

## Cause

Between commas, a point is a decimal point unless the column's type or the file's other values say otherwise. This is a remainder of [load-guesses-numbers-and-separators](load-guesses-numbers-and-separators.md).

## Left open in 0.3.1

No fix is possible. `id,v`, `1,12.500`, `2,1.250` are the bytes of fractions with three decimal places too, and [that file must load](load-refuses-three-decimal-places.md). Refusing every such file was tried, and refused coordinates such as `59.913` from pandas, Polars and DuckDB.

Refusing it only for a DECIMAL column with fewer than three places was considered. That column already refuses `1.234`, so only values that all end in 0 get through, and those are also what an export of a DECIMAL(12, 3) column of cents holds. That file loads correctly in 0.3.0, so it still loads.

## Fix

None in the code. Between commas, a point is the decimal separator: that is a rule of the format, and [the manual](../../docs/guide/loading.md#csv-and-json) states it.

## Cost

None.
