# A load stores `2026-07-06 13:00-17:00` as a time on the next day

- Id: new
- Section: clients
- Rank: 2
- Status: open
- Found by: a model that tested the clients and connectors
- Test: `tests/regressions/test_load_reads_a_time_range_as_an_offset.py`
- Known issue: For a new table, `load` reads a column of time ranges that all end by 12:00, such as `2026-07-06 08:00-11:00`, as times with a UTC offset. Create the table first with a VARCHAR column.

## Symptom

A column of delivery slots became TIMESTAMPTZ without a warning. `2026-07-06 13:00-17:00` was stored as `2026-07-07 06:00:00+00`.

## Cause

The pattern `TIME` (`crates/loader/src/dates.rs`) accepts any two digits as an offset's hours, although no zone is west of -12:00.

## Fix

Fixed: a value with an offset west of -12:00 is no timestamp. It makes a new column text, and an existing time or timestamp column refuses it. An offset with seconds, which only a local mean time has, still loads.

Open: a column in which every range ends by 12:00. `2026-07-05 08:00-10:00` is also a time in Hawaii in ISO 8601, with the same bytes, and such files load correctly today.

## Cost

None.
