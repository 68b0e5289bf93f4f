# `connect` refuses a pipe that 0.3.0 loaded exactly

- Id: new
- Section: clients
- Rank: 3
- Status: fixed
- Found by: a model that tested the fixes of the Python package
- Test: `tests/regressions/test_pipe_with_explicit_columns_is_refused.py`

## Symptom

`read_csv` with `auto_detect = false`, `read_json` with `columns` and `read_ndjson_objects` raise "is a pipe". With 0.3.0 each stored all 2,500,000 rows. `/dev/null` is refused too.

## Cause

[The fix for piped files](piped-file-loses-rows.md) refuses every pipe, also if its bind reads no sample.

## Fix

The local source of an INSERT or a CREATE TABLE AS is executed once, so it may read a pipe if `may_read_during_bind` is false. `/dev/null` is not a pipe. `read_json` still samples the file for GeoJSON, and for one column without `records`, so those stay refused. So does a pipe in a statement that also reads a stored table, because its probes can execute the scan again.

## Cost

Not measured.
