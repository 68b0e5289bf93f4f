# A stored macro hides a cast from the CSV rule

- Id: clients-16
- Section: clients
- Rank: 2
- Status: fixed
- Found by: a model that tested the Python package
- Test: `tests/regressions/test_macro_hides_a_csv_cast.py`

## Symptom

The table has `false`, 1.00 and 12345678901234567.68, where DuckDB stores `NO`, 1.01 and 12345678901234567.25.

## Cause

`get_source_scope` (clients/python/src/pagelayer/dbapi/tree.py) sees only the CAST nodes of the statement's own text. The gateway gets a copy of the file that was parsed as BOOLEAN and DOUBLE.

## Fix

The syntax analysis expands each stored macro in a select list to the casts of columns that it can stand for (dbapi/macros.py), through other macros, named arguments and `column.macro()`. The existing probe then compares those casts inside and after the scan, and refuses only a file for which they differ. Treating every macro as a cast would have refused all files.

A limited token cannot read the macros, so its statements are not checked.

## Cost

Such a statement reads the file twice more, as one with a written cast does. Not measured.
