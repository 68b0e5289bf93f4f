# `timestamptz::DATE = day` drops the rows of a day's 25th hour

- Id: new
- Section: answers
- Rank: 2
- Status: open
- Found by: a model that listed the limitations that the journal admits
- Test: `tests/regressions/test_date_filter_drops_the_25th_hour.py`
- Known issue: On a stock DuckDB 2.0.1 connection, such as `reader.connection`, `column::DATE = day` on a TIMESTAMPTZ drops the last hour of a 25-hour day. Use `reader.execute`, compare the column with the day's bounds, or set `disabled_optimizers` to `filter_pushdown,cte_filter_pusher,statistics_propagation,partitioned_execution`.

## Symptom

In `America/New_York`, a row at 23:30 on 2025-11-02 has that date in the select list, but the filter does not match it, on the gateway and on a query service.

## Cause

DuckDB's `FilterCombiner` converts the bound to the column's type and widens it by a fixed margin, which is too small. The service runs such a query as written on purpose, so that a panel does not change between refreshes.

## Fix

Fixed on gateways and query services (crates/engine/src/guard/planner_faults.rs). If the session's zone is not UTC and a statement reaches the word `date`, the engine inspects its bound plan.
If that casts a TIMESTAMPTZ column to DATE, and a constant upper bound is on a day of more than 24 hours or cannot be evaluated, [that comparison is hidden](date-filter-makes-a-join-a-cross-product.md), or else the statement runs with `enable_optimizer = false`.
The optimized plan cannot tell, because the faulty filter can replace the scan by an empty result. `disabled_optimizers` is global, so it would slow other connections.
A statement that DuckDB cannot plan with its parameters, or whose plan is too large, runs without the optimizer if it reaches such a cast's syntax and any table has such a column.
It ran unchecked at first, and lost the row: beside a NULL text parameter, which is now planned as an untyped NULL, and on a table with an ENUM of 200,000 labels.

The `execute` of the package's readers needs no evaluation of bounds (clients/python/src/pagelayer/planner_faults.py). It plans the statement without `statistics_propagation`, so that the scans stay, and reads their bounds.
If the UTC offset changes in the day before one, it [hides the comparison](reader-join-beside-a-subquery-is-a-cross-product.md), or else runs the statement without the four rules that call `FilterPushdown`. `join_order` still makes hash joins.
DuckDB 2.0.1 guards `disabled_optimizers` with a lock, and the instance belongs to one program. A statement that names a pipe runs without those rules unchecked, because each bind would consume rows.

Still open on a stock connection, which includes `reader.connection`. A test shows that the setting in the known issue avoids the fault. Two ways to make `reader.connection` right were tried.

**The settings for all its statements.** That is right by construction, but some ordinary queries no longer finish. CPU time on a local file of 10 million rows, warm, with 2 threads, on a loaded machine, in alternating runs:

| Query | Default | With the settings |
| --- | --- | --- |
| One row by its key | 1.1 to 6.4 ms | 26 to 31 ms |
| A sum over the last hour | 0.9 to 5.1 ms | 20 to 24 ms |
| A join in WHERE of 400,000 and 50,000 rows, beside `IN (SELECT ...)` | 4.5 to 8.3 ms | Interrupted after 59 s (one run) |
| A range join of 200,000 rows and 20,000 bands | 79 to 115 ms | 9.9 s (one run) |

The first two scan whole columns, so they grow with the table, and a mount would fetch all of those pages. The settings cannot depend on the time zone, because the program can change it unseen.

**A subclass whose `execute` checks the statement.** `connection.execute("FROM frame")` then no longer found the caller's DataFrame. `table(...).filter(...)` still lost the row, and `cursor()` was a stock connection.
Those calls are the reason to use `reader.connection`, so that would break programs and leave the fault.

## Cost

Such a filter skips no row group. Every checked statement is bound once more. Not measured.

A reader binds every statement once more: a query of one row took 1.2 and 1.3 ms instead of 0.4 ms (two runs of 200, in memory, on a loaded machine).
While a statement of a `SharedReader` is checked or runs with the workaround, the other threads' statements are planned without those rules too.
