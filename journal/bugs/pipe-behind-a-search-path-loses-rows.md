# `connect` loses rows of a pipe that `file_search_path` or a URI names

- Id: new
- Section: clients
- Rank: 2
- Status: fixed
- Found by: a model that tested the fixes of the Python package
- Test: `tests/regressions/test_pipe_behind_a_search_path_loses_rows.py`

## Symptom

An INSERT stored 1,358,237 of 2,500,000 rows without an error, as with 0.3.0. DuckDB stores all.

## Cause

`is_pipe`, of [the fix for piped files](piped-file-loses-rows.md), does not resolve a path as DuckDB does.

## Fix

`PipeDetector` applies `file_search_path`, `home_directory` and the forms of `file:` before the `stat`. It tries each value that the settings have had on the connection or its cursors.

## Cost

Not measured.
