# `Writer.ingest` fails for DataFrames that 0.3.0 stored exactly

- Id: new
- Section: clients
- Rank: 3
- Status: fixed
- Found by: a model that tested the fixes of the Python package
- Test: `tests/regressions/test_ingest_refuses_exact_dataframes.py`

## Symptom

9999-12-31 23:59:59 in New York, an open end date, raises `OverflowError`. An index named `""` raises "column 2 of the input has no name".

## Cause

[The check of DataFrames](ingest-changes-dataframe-values.md) converts each time back to Python through UTC, and drops only the index levels named `None`.

## Fix

A column of only zoned times without nanoseconds is not compared, because Arrow converts those exactly. An index level named `""` counts as unnamed. Such a late time inside a list or a dictionary still raises `OverflowError`.

## Cost

Not measured.
