# `--mode replace` of several files picks a type that rounds values or compares them as text

- Id: new
- Section: clients
- Rank: 2
- Status: open
- Found by: a model that tested the fixes of file loads
- Test: `tests/regressions/test_replace_combines_types_with_loss.py`
- Known issue: `load --mode replace` of several files rounds a decimal if another file has floats, and makes a list `JSON[]`, which compares as text, if one file has only `[]`. Create the table first and append.

## Symptom

A regression: 0.3.0 stored all of these exactly. Silently: DECIMAL 1234567.89 beside a file of FLOAT is stored as 1234567.9, and 12345678901234567.89 beside a DOUBLE or a CSV file with 2.25 loses digits. A JSON file whose list is always `[]` turns `BIGINT[]`, `VARCHAR[]` or `STRUCT[]` into `JSON[]`, so `max(l[1])` of 9 and 100 is 9. The directories `month=12` and `month=01` give VARCHAR instead of BIGINT, and a later file with only dates turns TIMESTAMPTZ into VARCHAR. Refused: DECIMAL(38,18) beside DECIMAL(38,0), a large BIGINT beside FLOAT or beside a DOUBLE column of only NULLs, and the year 9999 beside TIMESTAMP_NS. A later directory `k=1` that the first file lacks was ignored; with `replace` it is now an unknown column.

## Cause

`combine_types` (crates/loader/src/concatenation.rs:141) takes DuckDB's common type, which may be narrower than the first file's, and the check lets a float round any fraction. A list without elements is inferred as `JSON[]`, which absorbs every list type.

## Fix

Not attempted yet. Keep the first file's type if it holds every file's values, and widen only otherwise, never from a decimal to a float. Treat `[]`, `{}` and a column of only NULLs as deciding no type.

## Cost

Not measured.
