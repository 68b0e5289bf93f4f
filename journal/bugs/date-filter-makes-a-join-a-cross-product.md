# A filter on the date of a TIMESTAMPTZ column makes a join in WHERE a cross product

- Id: new
- Section: answers
- Rank: 2
- Status: open
- Found by: a model that tested the fixes of DuckDB's planner faults
- Test: `tests/regressions/test_date_filter_makes_a_join_a_cross_product.py`
- Known issue: If the upper bound of a filter on `column::DATE` of a TIMESTAMPTZ is a 25-hour day, the statement runs without the optimizer, so a join in WHERE may never finish. Write JOIN ... ON, or compare the column with the day's bounds.

## Symptom

In `Europe/Berlin`, `FROM f, g WHERE f.k = g.k AND time::DATE = current_date - INTERVAL 1 DAY` is a cross product on every day of the year, on the gateway and on a query service. With such a bound, 100,000 and 20,000 rows took 3.6 s, and 0.25 s on 0.3.0, so this is a regression. A bound on a 25-hour day has the same effect, also if it concerns another table's DATE column.

## Cause

[The fix for the 25th hour](date-filter-drops-the-25th-hour.md) disables the optimizer (crates/engine/src/planner_faults.rs:43). `may_end_with_long_day` also returns true if `format_constant_expression` fails (line 237). Inferred: it fails for a bound with an INTERVAL.

## Fix

Partly fixed. The plan omits the zero fields of an interval, which the reader of constants required, so no bound with an INTERVAL was evaluated. It now is. A bound that still cannot be evaluated keeps the optimizer if the plan has a cross product.

Still open for a bound that is a 25-hour day. DuckDB has no session setting for one optimizer rule, and the global one would make all other queries scan whole tables. Keeping the optimizer would lose rows.
Suggested: rewrite the cast to `column::TIMESTAMP::DATE` in the syntax tree, keeping the column names. That cannot reach a view.

## Cost

Not measured.
