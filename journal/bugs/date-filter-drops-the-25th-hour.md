# `timestamptz::DATE = day` drops the rows of a day's 25th hour

- Id: new
- Section: answers
- Rank: 2
- Status: open
- Found by: a model that listed the limitations that the journal admits
- Test: `tests/regressions/test_date_filter_drops_the_25th_hour.py`
- Known issue: On a 25-hour day, `column::DATE = day` on a TIMESTAMPTZ drops the last hour in stock DuckDB 2.0.1 and the Python package's readers. Compare the column with the day's bounds, or disable the optimizer `filter_pushdown`.

## Symptom

In `America/New_York`, a row at 23:30 on 2025-11-02 has that date in the select list, but the filter does not match it, on the gateway and on a query service.

## Cause

DuckDB's `FilterCombiner` converts the bound to the column's type and widens it by a fixed margin, which is too small. The service runs such a query as written on purpose, so that a panel does not change between refreshes.

## Fix

Fixed on gateways and query services (crates/engine/src/planner_faults.rs). If the session's zone is not UTC and a statement reaches the word `date`, the engine inspects its bound plan.
If that casts a TIMESTAMPTZ column to DATE, and a constant upper bound is on a day of more than 24 hours or cannot be evaluated, the statement runs with `enable_optimizer = false`.
The optimized plan cannot tell, because the faulty filter can replace the scan by an empty result. `disabled_optimizers` is global, so it would slow other connections.
A statement that DuckDB cannot serialize as one plan, such as a PIVOT without an IN list, and one that calls a sequence function, are not checked.

Still open in the Python package's readers, which hand out a stock connection: no statement passes through pagelayer's code, and the setting would apply to every query. Without `filter_pushdown` no scan skips a row group.

## Cost

Such a statement scans all rows, and a join in its WHERE clause is a cross product. Every checked statement is bound once more. Not measured.
