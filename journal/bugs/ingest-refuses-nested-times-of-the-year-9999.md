# `Writer.ingest` raises OverflowError for a zoned time of the year 9999 in a list or a struct

- Id: new
- Section: clients
- Rank: 3
- Status: fixed
- Found by: a model that tested the fixes of the Python package
- Test: `tests/regressions/test_ingest_refuses_nested_times_of_the_year_9999.py`

## Symptom

A cell such as `{"until": datetime(9999, 12, 31, 23, 59, 59, tzinfo=ZoneInfo("America/New_York"))}` fails the ingest with "date value out of range". Release 0.3.0 stores it exactly.

## Cause

[The fix for top-level times](ingest-refuses-exact-dataframes.md) skips the comparison only for a column of datetimes. For a nested one, `convert_to_table` (clients/python/src/pagelayer/frames.py) still calls `to_pylist`, which overflows.

## Fix

`convert_to_table` compares row by row. If Python cannot represent a converted value, it compares the value's items one by one, and accepts a zoned time in a zoned Arrow type. That replaces the special case for a column of datetimes.

## Cost

A column of dtype `object` with only zoned times is now compared too. Not measured.
