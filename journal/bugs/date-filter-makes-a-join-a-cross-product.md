# A filter on the date of a TIMESTAMPTZ column makes a join in WHERE a cross product

- Id: new
- Section: answers
- Rank: 2
- Status: open
- Found by: a model that tested the fixes of DuckDB's planner faults
- Test: `tests/regressions/test_date_filter_makes_a_join_a_cross_product.py`
- Known issue: If a view, a PIVOT, a write to a partitioned table, a result column without an alias, `nullif`, `IS TRUE` or `CASE ... WHEN day` compares `column::DATE` with a 25-hour day or a bound from a list or from a function such as `split_part`, or `date_trunc` of a column with such a bound or a repeated time, a server runs the statement without the optimizer, so a join in WHERE may never finish. So does a query service, outside UTC, for any `column::DATE` or `AS date` on tables with a TIMESTAMPTZ and 4 MiB of ENUM labels. Outside UTC, `reader.execute` has that effect on a statement that reads a pipe and names a date or timestamp type, and on a `column::DATE` in a view, a join or a function while another thread of a `SharedReader` needs such a workaround. Write JOIN ... ON, or compare the column with the day's bounds.

## Symptom

In `Europe/Berlin`, `FROM f, g WHERE f.k = g.k AND time::DATE = current_date - INTERVAL 1 DAY` is a cross product on every day of the year, on the gateway and on a query service. With such a bound, 100,000 and 20,000 rows took 3.6 s, and 0.25 s on 0.3.0, so this is a regression. A bound on a 25-hour day has the same effect, also if it concerns another table's DATE column.

## Cause

[The fix for the 25th hour](date-filter-drops-the-25th-hour.md) disables the optimizer. It also did so if `format_constant_expression` failed. Inferred: it fails for a bound with an INTERVAL.

## Fix

Partly fixed. The plan omits the zero fields of an interval, which the reader of constants required, so no bound with an INTERVAL was evaluated. It now is.

DuckDB's rule (`TryPushdownTemporalCastFilter`) needs a comparison at the top of a filter. So the engine now encloses each suspect comparison in `least(...)`, which returns its only argument, and keeps the optimizer (crates/engine/src/guard/planner_faults/zoned_casts.rs).
That also covers a cast in a view or a macro. It runs the new text only if its plan equals the old one apart from those calls, has no suspect comparison left, and has the same column names.

Still open where that fails: the comparison is in a view's text, in a PIVOT, in a write to a partitioned table, in a result column without an alias, or in `nullif`, `IS TRUE` or a simple CASE (`tests/regressions/test_workaround_makes_a_cross_product.py` has two). The statement then runs without the optimizer. These were considered:

- `disabled_optimizers` is safe to change in 2.0.1, but it is global. One client's slow binding would take filter pushdown from all others, or block them behind a lock.
- `disable_timestamptz_casts` makes the rule's cast fail, but as an exception, and the statement's own cast too.
- `EXPLAIN (SQL)` inlines views, but DuckDB has since fixed several wrong exports of collations, and it would drop the barriers of secure views.
- A temporary view that hides the column under its table's name would miss qualified names, and could replace a table of another schema.

A statement without a plan also runs without the optimizer, because nothing shows that its bounds are harmless. On a query service, that is each query with such a cast whose tables' types exceed 4 MiB in the plan.

## Cost

The hidden comparison skips no row group. The statement is bound three more times. Not measured.
