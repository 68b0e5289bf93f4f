# `connect` refuses an attached view that has the name of a device as data

- Id: new
- Section: clients
- Rank: 3
- Status: open
- Found by: a model that tested the fixes of the clients and file loads
- Test: `tests/regressions/test_pipe_in_an_attached_view_loses_rows.py`
- Known issue: With `connect`, a write from a view or macro of an attached database is refused if that has the path of a device or pipe as data, in a list such as that of `IN` or beside a call of a file reader. Keep the path in a table.

## Symptom

A regression: `CREATE TABLE t AS FROM attached.devices` was refused if the view selected the string `/dev/urandom`.

## Cause

The [check for pipes](pipe-in-an-attached-view-loses-rows.md) tested every string of a definition.

## Fix

If none of the definitions calls a function that reads files, only the strings that may stand for a table are tested. After a `FROM`, that includes those behind a comma or a parenthesis, so a device in an `IN` list is still refused.

## Cost

None.
