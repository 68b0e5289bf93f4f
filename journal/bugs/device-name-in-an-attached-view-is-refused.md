# `connect` refuses an attached view that has the name of a device as data

- Id: new
- Section: clients
- Rank: 3
- Status: fixed
- Found by: a model that tested the fixes of the clients and file loads
- Test: `tests/regressions/test_pipe_in_an_attached_view_loses_rows.py`

## Symptom

A regression: `CREATE TABLE t AS FROM attached.devices` was refused if the view selected the string `/dev/urandom`.

## Cause

The [check for pipes](pipe-in-an-attached-view-loses-rows.md) tested every string of a definition.

## Fix

The check tests only the [evaluated argument of a file reader](pipe-with-a-computed-path-loses-rows.md), and the strings that stand for a table in a FROM clause.
A first fix tested every string behind a comma or a parenthesis after a `FROM`, and every string of a definition with a file reader, so it still refused a device in an `IN` list.

## Cost

None.
