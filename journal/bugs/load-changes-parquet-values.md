# A load drops a pandas index, and changes durations, periods, INT96 and binary text

- Id: new
- Section: clients
- Rank: 2
- Status: fixed
- Found by: a model that tested the clients and file loads
- Test: `tests/regressions/test_load_changes_parquet_values.py`

## Symptom

All without an error: a named index of evenly spaced ids became NULL. Parquet durations became BIGINTs, so one hour was 3600000000000 or 3600000000, by its file's unit. The period `2027-01` became 684. INT96 timestamps lost their nanoseconds. `Zürich` without the UTF8 annotation was stored as `Z\xC3\xBCrich` in a VARCHAR column.

## Cause

The checks saw only what DuckDB's reader returned, and that ignores the keys `pandas` and `ARROW:schema` of a file's metadata. Every cast to VARCHAR counted as exact.

## Fix

A named range index of the file's length becomes a column, unless an existing table lacks it. Durations get their type back, at any depth. Periods are refused, as in `Writer.ingest`. If an INT96 value has nanoseconds, the file's INT96 columns are read as TIMESTAMP_NS, and a year beyond that type is refused. A binary value whose cast to VARCHAR would escape a byte is refused.

Later fixes [refuse the range index](load-pairs-a-range-index-with-the-wrong-rows.md), and [keep durations as integers](load-refuses-durations-for-a-numeric-column.md) in an existing column.

## Cost

A new table gets the index as another column, and INTERVAL for a duration; a BIGINT column refuses one. A file with INT96 columns has them read once more, and an Arrow file with a named range index is read twice. Speed was not measured.
