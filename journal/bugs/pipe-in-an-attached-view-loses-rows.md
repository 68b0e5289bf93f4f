# `connect` loses the first rows of a pipe that an attached view or macro reads

- Id: new
- Section: clients
- Rank: 2
- Status: fixed
- Found by: a model that read the Python package
- Test: `tests/regressions/test_pipe_in_an_attached_view_loses_rows.py`

## Symptom

`INSERT INTO t FROM jobs.piped`, where that view of an attached database calls `read_csv` on a pipe, succeeded without the rows that a bind had sampled.

## Cause

The [check for pipes](piped-file-loses-rows.md) read only the statement. The probe for a table function also bound an attached macro.

## Fix

The check follows the definitions of the attached views and macros that the statement names, and tests each string and quoted name in them. If one calls a file reader, it also tests the statement's strings, its parameters and the variables. An attached macro is no longer probed.
That missed a path that such a definition computes, as with `||`, so [a later fix](pipe-with-a-computed-path-loses-rows.md) evaluates the arguments instead.

## Cost

A `stat` for each such string. Not measured.
