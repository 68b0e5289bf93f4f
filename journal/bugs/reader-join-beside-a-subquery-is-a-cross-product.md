# A reader's join in WHERE becomes a cross product on a 25-hour day

- Id: new
- Section: answers
- Rank: 2
- Status: open
- Found by: a model that tested the fixes of query answers
- Test: `tests/regressions/test_workaround_makes_a_cross_product.py`
- Known issue: If `reader.execute` compares `column::DATE` with a 25-hour day in a view, a PIVOT, CREATE TABLE AS, RETURNING, GROUP BY or a result column without an alias, or beside `? IS NULL`, a join in WHERE beside `IN (SELECT ...)` may never finish. Write JOIN ... ON, or compare the column with the day's bounds.

## Symptom

With `time::DATE = '2025-11-02'` in New York and an `IN` subquery or a list of seven values, the query does not finish. Before the readers' workaround it finished, but lost the 25th hour.

## Cause

The workaround disables `filter_pushdown`, so the mark join of `IN` stays between the filter and the cross product.

## Fix

Partly fixed. As the servers do, the reader encloses each comparison of dates or timestamps in `least(...)`, and keeps filter pushdown (clients/python/src/pagelayer/hidden_comparisons.py).
It runs the new text only if its plan equals the old one apart from those calls, has no wrong scan bound, and has the same column names. Otherwise it disables the rules as before, with `in_clause`, so that a list is no join.

Still open where the new text fails those checks: the comparison is in a view's text, in a PIVOT, in CREATE TABLE AS, in a write with RETURNING, in GROUP BY or in a result column without an alias, or DuckDB cannot infer a parameter's type, as in `? IS NULL`.
Disabling `expression_rewriter` or `statistics_propagation` instead was tried, and keeps the wrong bound. A temporary view that hides the column under its table's name would reach into views, but could also replace a table of another schema.

## Cost

A statement with a wrong scan bound is bound up to five more times. Not measured.
