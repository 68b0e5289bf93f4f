# `extract(year FROM x) = 2020` matches no row of a TIMESTAMP_NS column

- Id: new
- Section: answers
- Rank: 2
- Status: open
- Found by: a model that tested the query service's reuse
- Test: `tests/regressions/test_extract_from_nanoseconds_matches_no_row.py`
- Known issue: On a stock DuckDB 2.0.1 connection, such as `reader.connection`, a filter on `extract` or `date_part` of a TIMESTAMP_NS can match wrong rows. Use `reader.execute`, write `year(x)`, or set `disabled_optimizers` to `filter_pushdown,statistics_propagation`.

## Symptom

The count is 0 instead of 366. Stock DuckDB 2.0.1 gives the same. `year(x)` and `extract(year FROM x::TIMESTAMP)` are right.

## Cause

`DatePartUnaryStatistics` (DuckDB's date_part.cpp) reads the statistics of a TIMESTAMP_NS as microseconds.

## Fix

Fixed on gateways and query services (crates/engine/src/guard/planner_faults.rs). If a statement's bound plan has such a call, a temporary macro `date_part` hides the value's statistics until the statement ends. It also applies in views.
A cast to TIMESTAMP would round, and so change the part. The macro also applies in generated columns.
A call with the qualifier `system` bypasses it, and it would hide a database's own macro of that name. The plan then still has an unprotected call, and the statement runs without the optimizer.

The `execute` of the package's readers does the same (clients/python/src/pagelayer/planner_faults.py). If DuckDB gives no plan, as for some parameters, it creates the macro if any table has a TIMESTAMP_NS column.
For an unprotected call it disables filter pushdown. Without a plan it looks for the qualifier in the statement, the views and the tables, but not in macros, whose listing takes 22 ms.

Still open on a stock connection, which includes `reader.connection`: no statement passes through pagelayer's code, and the setting would apply to every query. It takes both `filter_pushdown` and `statistics_propagation`, as a test shows.
[Both attempts for `reader.connection`](date-filter-drops-the-25th-hour.md#fix) failed. A permanent macro would miss its cursors, and collide with a program's own.

## Cost

Such a filter skips no row group. With an unprotected call, a server's join in WHERE is a cross product. Every statement that reaches `extract` or `date_part` is bound once more. Not measured.
