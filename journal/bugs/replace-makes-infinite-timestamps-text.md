# `--mode replace` makes a TIMESTAMPTZ column text if a later file has only `infinity`

- Id: new
- Section: clients
- Rank: 3
- Status: fixed
- Found by: a model that tested the fixes of file loads
- Test: `tests/regressions/test_replace_makes_infinite_timestamps_text.py`

## Symptom

A regression: a first file with `2027-01-08 10:30:00+02` and a second with only `infinity` gave TIMESTAMPTZ in 0.3.0, and now give VARCHAR. The type stays if the second file also has a timestamp with an offset.

## Cause

`needs_wider_type` (crates/loader/src/common_types.rs:152), from the [fix for mixed offsets](replace-reads-local-times-as-utc.md), widens for each later type other than TIMESTAMPTZ and DATE, without reading the values.

## Fix

The profile of a column goes on past `infinity`, and a later file whose values are all infinite, dates or times with an offset does not widen the type.
The same cause hid a wrong value: `infinity` beside one local time counted as an outlier, so that time was read as UTC. It now makes the column text.

## Cost

Not measured.
