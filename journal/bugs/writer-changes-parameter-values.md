# `Writer.execute` drops the offset of a time, and the time of day in a list that starts with a date

- Id: new
- Section: clients
- Rank: 2
- Status: fixed
- Found by: a model that tested the clients and connectors
- Test: `tests/regressions/test_writer_changes_parameter_values.py`

## Symptom

The parameter `time(8, tzinfo=+05:00)` is stored in a TIMETZ column as `08:00:00+00`, and `[date(2026, 1, 1), datetime(2026, 1, 1, 5)]` as two midnights. DuckDB and `pagelayer.connect` keep both values. Release 0.3.0 does the same.

## Cause

`Writer.execute` (clients/python/src/pagelayer/writer.py:252) and `query` leave the conversion to ADBC, and so to pyarrow's inference. Only `ingest` compares the converted values with their source (`is_same_value` in frames.py).

## Fix

`Writer.execute` and `query` convert each time and container as ADBC will, and raise `ValueError` if that changes it, with the comparison that `ingest` uses. A pandas `Timestamp` still loses its nanoseconds, as it does in DuckDB.

## Cost

Such a parameter is converted twice. Not measured.
