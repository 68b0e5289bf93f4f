# The workaround for intervals fails a write to a table with arithmetic in its definition

- Id: new
- Section: data
- Rank: 3
- Status: open
- Found by: [the independent check of the write path](../independent-check-writes.md)
- Test: `tests/test_duckdb_faults.py`
- Known issue: A write that adds an INTERVAL column, or an interval such as `'1 day -1 hour'`, to a TIMESTAMPTZ, or subtracts one such as `'1 day 2 hours'`, can fail without effect if its table has a CHECK, a default or a generated column with `+` or `-`. Compute the times in a temporary table first.

## Cause

[The workaround](../reported-faults.md) shadows `+` and `-` with temporary macros that have a lambda. DuckDB binds the table's stored expressions on the same connection, so they get the macros too, and it accepts no lambda there.
Release 0.3.1 ran such a write, with the interval's parts in the wrong order.

## Fix

Not fixed. The macros would need a form without a lambda, or the statement's own operators would have to be replaced in its text.
