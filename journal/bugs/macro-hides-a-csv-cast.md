# A stored macro hides a cast from the CSV rule

- Id: clients-16
- Section: clients
- Rank: 2
- Status: open
- Found by: a model that tested the Python package
- Test: `tests/regressions/test_macro_hides_a_csv_cast.py`
- Known issue: With `pagelayer.connect`, a stored macro that casts a local CSV file's column gets the value with its guessed type, so `NO` becomes `false` and decimals lose digits. Write the cast in the statement, or give `read_csv` the types.

## Symptom

The table has `false`, 1.00 and 12345678901234567.68, where DuckDB stores `NO`, 1.01 and 12345678901234567.25.

## Cause

`get_source_scope` (clients/python/src/pagelayer/dbapi/tree.py) sees only the CAST nodes of the statement's own text. The gateway gets a copy of the file that was parsed as BOOLEAN and DOUBLE.

## Fix

Not attempted yet. Treat a call of a stored macro on a CSV column as `may_be_cast`.

## Cost

Not measured.
