# `connect` refuses a pipe that 0.3.0 loaded exactly

- Id: new
- Section: clients
- Rank: 3
- Status: open
- Found by: a model that tested the fixes of the Python package
- Test: `tests/regressions/test_pipe_with_explicit_columns_is_refused.py`
- Known issue: `pagelayer.connect` refuses to insert from a pipe even with explicit columns and no detection, which 0.3.0 loaded. Use `COPY table FROM`, or save the file.

## Symptom

`read_csv` with `auto_detect = false`, `read_json` with `columns` and `read_ndjson_objects` raise "is a pipe". With 0.3.0 each stored all 2,500,000 rows. `/dev/null` is refused too.

## Cause

[The fix for piped files](piped-file-loses-rows.md) refuses every pipe, also if its bind reads no sample.

## Fix

Not attempted yet. Allow such a scan in a statement that executes it once. `read_json` with one column still samples the file unless `records` is given, and 0.3.0 lost those rows.

## Cost

Not measured.
