# `--mode replace` of several files picks a type that rounds values or compares them as text

- Id: new
- Section: clients
- Rank: 2
- Status: fixed
- Found by: a model that tested the fixes of file loads
- Test: `tests/regressions/test_replace_combines_types_with_loss.py`

## Symptom

A regression: 0.3.0 stored all of these exactly. Silently: DECIMAL 1234567.89 beside a file of FLOAT is stored as 1234567.9, and 12345678901234567.89 beside a DOUBLE or a CSV file with 2.25 loses digits. A JSON file whose list is always `[]` turns `BIGINT[]`, `VARCHAR[]` or `STRUCT[]` into `JSON[]`, so `max(l[1])` of 9 and 100 is 9. The directories `month=12` and `month=01` give VARCHAR instead of BIGINT, and a later file with only dates turns TIMESTAMPTZ into VARCHAR. Refused: DECIMAL(38,18) beside DECIMAL(38,0), a large BIGINT beside FLOAT or beside a DOUBLE column of only NULLs, and the year 9999 beside TIMESTAMP_NS. A later directory `k=1` that the first file lacks was ignored; with `replace` it is now an unknown column.

## Cause

`combine_types` (crates/loader/src/concatenation.rs:141) takes DuckDB's common type, which may be narrower than the first file's, and the check lets a float round any fraction. A list without elements is inferred as `JSON[]`, which absorbs every list type.

## Fix

A column keeps its first type if a trial read shows that it holds the other files' values. A number type is not kept for strings of JSON, Parquet or Arrow, nor FLOAT for wider fractions. Otherwise the column widens, to DOUBLE instead of FLOAT, and a decimal whose digits an inferred float would lose is refused. Empty lists and columns of only NULLs decide no type.

A later directory whose column the first file lacks stays an error with `replace`, on purpose: ignoring it dropped its value.

## Cost

A file whose type is wider than the first file's is read again, at worst once for each such column and once for all. Speed was not measured.
