# `connect` loses rows of a pipe that `file_search_path` or a URI names

- Id: new
- Section: clients
- Rank: 2
- Status: open
- Found by: a model that tested the fixes of the Python package
- Test: `tests/regressions/test_pipe_behind_a_search_path_loses_rows.py`
- Known issue: `pagelayer.connect` silently stores only the last rows of a pipe that is found through `file_search_path` or named `file://localhost/...`. Use `COPY table FROM`, or save the file.

## Symptom

An INSERT stored 1,358,237 of 2,500,000 rows without an error, as with 0.3.0. DuckDB stores all.

## Cause

`is_pipe`, of [the fix for piped files](piped-file-loses-rows.md), does not resolve a path as DuckDB does.

## Fix

Not attempted yet. Apply `file_search_path`, `home_directory` and the forms of `file:` before the `stat`.

## Cost

Not measured.
