# A load refuses Parquet durations for the BIGINT column of an earlier load

- Id: new
- Section: clients
- Rank: 3
- Status: open
- Found by: a model that tested the fixes of the clients and file loads
- Test: `tests/regressions/test_load_changes_parquet_values.py`
- Known issue: `load` refuses Parquet durations with a part of a microsecond for a new table, which 0.3.0 stored as BIGINT. Create the table first with a BIGINT column, or round them.

## Symptom

A regression: durations failed with "Unimplemented type for cast" in a BIGINT or DOUBLE column, and a VARCHAR column got `00:00:02` beside an earlier `2000000000`. A file with nanoseconds loaded into no table.

## Cause

An [earlier fix](load-changes-parquet-values.md) restored the type of each duration, whatever its column was.

## Fix

A column without an INTERVAL gets the file's integers, as in 0.3.0. A new table still refuses a part of a microsecond, and the error now names a BIGINT column as the remedy: a BIGINT that the loader chose itself would lose the unit, which was the worse bug.

The two bugs demand opposite results for one file. Choosing BIGINT only for a file with a part of a microsecond would bring the worse one back: the next file, in microseconds, would go into that column 1,000 times too small, without a message. DuckDB has no duration type with nanoseconds, so the refusal stays.

## Cost

An existing numeric column takes each file's integers in that file's unit.
