# A load refuses a comma-separated file whose numbers all have three decimal places

- Id: new
- Section: clients
- Rank: 3
- Status: fixed
- Found by: a model that checked the changed tests and the fixed entries
- Test: `tests/regressions/test_load_refuses_three_decimal_places.py`

## Symptom

A file with `12.500` and `1.125` is refused. The manual of 0.3.0 says that such a number between commas is a fraction, and a test required that, so this is a regression.

## Cause

The file has the same bytes whether it holds fractions or grouped integers. This remains after [an earlier fix](load-guesses-numbers-and-separators.md).

## Fix

Between commas, the point is a decimal point again, as the manual of 0.3.0 says, unless the file has a sign of digit groups: a decimal comma, or `800` beside `12.500`. The files of one commit count as one for the latter. A column without decimal places still needs the option.

This bug and [fractional-column-takes-grouped-digits](fractional-column-takes-grouped-digits.md) demand opposite results for the same bytes: `id,v`, `1,12.500`, `2,1.250`. Programs that write commas between fields write decimal points, as pandas, Polars and DuckDB do for a coordinate such as `59.913`, so the fraction is what users expect. The other bug stays open.

## Cost

A comma-separated file whose points all group digits is stored 1,000 times too small in a new table, as in 0.3.0, unless it has such a sign.
