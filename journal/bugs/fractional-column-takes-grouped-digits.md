# An existing fractional column takes `12.500` as a fraction, even if the point groups digits

- Id: new
- Section: clients
- Rank: 2
- Status: open
- Found by: a model that tested the fixes of clients
- Test: `tests/regressions/test_load_guesses_numbers_and_separators.py`
- Known issue: In a comma-separated file, `load` reads `12.500` as a fraction for an existing FLOAT, DOUBLE or DECIMAL column, even if the point groups digits. Set `--decimal comma` for such a file.

## Symptom

`12.500` and `1.250` go into a `DECIMAL(12, 2)` column as 12.50 and 1.25. If the point groups digits, that is 1,000 times too little. Release 0.3.0 does the same.

## Cause

The column's type decides what the point means. This is a remainder of [load-guesses-numbers-and-separators](load-guesses-numbers-and-separators.md).

## Fix

Refusing every such file was tried. It also refused coordinates such as `59.913` from pandas, Polars and DuckDB, which have the same bytes, so it was [undone for existing fractional columns](load-refuses-three-decimal-places.md).
A DECIMAL column with fewer than three places is no evidence for three, so that case could still be refused. For the other columns, no rule can tell the two readings apart.

## Cost

None.
