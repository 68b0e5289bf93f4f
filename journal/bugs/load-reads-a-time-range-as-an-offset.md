# A load stores `2026-07-06 13:00-17:00` as a time on the next day

- Id: new
- Section: clients
- Rank: 2
- Status: fixed
- Found by: a model that tested the clients and connectors
- Test: `tests/regressions/test_load_reads_a_time_range_as_an_offset.py`

## Symptom

A column of delivery slots became TIMESTAMPTZ without a warning. `2026-07-06 13:00-17:00` was stored as `2026-07-07 06:00:00+00`.

## Cause

The pattern `TIME` (`crates/loader/src/dates.rs`) accepts any two digits as an offset's hours, although no zone is west of -12:00.

## Left open in 0.3.1

Fixed: a value with an offset west of -12:00 is no timestamp. It makes a new column text, and an existing time or timestamp column refuses it. An offset with seconds, which only a local mean time has, still loads.

Open: a column in which every range ends by 12:00. `2026-07-05 08:00-10:00` is also a time in Hawaii in ISO 8601, with the same bytes, and such files load correctly today.

## Fix

A new column stays text if each value may be a range: it has no seconds, and ends with `-HH:MM` (`may_be_range` in crates/loader/src/dates.rs). After the `T` of ISO 8601 the end must also be later than the start, because Java prints `2026-07-06T08:00-05:00` for a real offset.

## Cost

Real timestamps of that form stay text too, unless the table exists.
