# `Writer.ingest` fails for DataFrames that 0.3.0 stored exactly

- Id: new
- Section: clients
- Rank: 3
- Status: open
- Found by: a model that tested the fixes of the Python package
- Test: `tests/regressions/test_ingest_refuses_exact_dataframes.py`
- Known issue: `Writer.ingest` fails for an object column with a zoned time that is after the year 9999 in UTC, and for an index whose name is the empty string. Pass an Arrow table.

## Symptom

9999-12-31 23:59:59 in New York, an open end date, raises `OverflowError`. An index named `""` raises "column 2 of the input has no name".

## Cause

[The check of DataFrames](ingest-changes-dataframe-values.md) converts each time back to Python through UTC, and drops only the index levels named `None`.

## Fix

Not attempted yet. Compare times as integers, and take the empty name for no name.

## Cost

Not measured.
