# `Writer.ingest` raises OverflowError for a zoned time of the year 9999 in a list or a struct

- Id: new
- Section: clients
- Rank: 3
- Status: open
- Found by: a model that tested the fixes of the Python package
- Test: `tests/regressions/test_ingest_refuses_nested_times_of_the_year_9999.py`
- Known issue: `Writer.ingest` raises `OverflowError` for a DataFrame with a list or dict that holds a zoned time beyond the year 9999 in UTC. Pass `pyarrow.table(frame)`.

## Symptom

A cell such as `{"until": datetime(9999, 12, 31, 23, 59, 59, tzinfo=ZoneInfo("America/New_York"))}` fails the ingest with "date value out of range". Release 0.3.0 stores it exactly.

## Cause

[The fix for top-level times](ingest-refuses-exact-dataframes.md) skips the comparison only for a column of datetimes. For a nested one, `convert_to_table` (clients/python/src/pagelayer/frames.py) still calls `to_pylist`, which overflows.

## Fix

Not attempted yet. Convert and compare row by row, and on `OverflowError` accept a value whose datetimes all satisfy `is_exact_instant`.

## Cost

Not measured.
