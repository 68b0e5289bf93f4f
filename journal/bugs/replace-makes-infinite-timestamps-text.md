# `--mode replace` makes a TIMESTAMPTZ column text if a later file has only `infinity`

- Id: new
- Section: clients
- Rank: 3
- Status: open
- Found by: a model that tested the fixes of file loads
- Test: `tests/regressions/test_replace_makes_infinite_timestamps_text.py`
- Known issue: `load --mode replace` of several text files makes a TIMESTAMPTZ column VARCHAR if a later file has only `infinity` in it. Create the table first, and append.

## Symptom

A regression: a first file with `2027-01-08 10:30:00+02` and a second with only `infinity` gave TIMESTAMPTZ in 0.3.0, and now give VARCHAR. The type stays if the second file also has a timestamp with an offset.

## Cause

`needs_wider_type` (crates/loader/src/common_types.rs:152), from the [fix for mixed offsets](replace-reads-local-times-as-utc.md), widens for each later type other than TIMESTAMPTZ and DATE, without reading the values.

## Fix

Not attempted yet. Suggested: widen only if a later value is a time of day without an offset.

## Cost

Not measured.
