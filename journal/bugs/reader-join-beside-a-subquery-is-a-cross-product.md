# A reader's join in WHERE becomes a cross product on a 25-hour day

- Id: new
- Section: answers
- Rank: 2
- Status: open
- Found by: a model that tested the fixes of query answers
- Test: `tests/regressions/test_workaround_makes_a_cross_product.py`
- Known issue: If `reader.execute` compares `column::DATE` with a 25-hour day beside `IN (SELECT ...)`, a join in WHERE may never finish. Write JOIN ... ON, or compare the column with the day's bounds.

## Symptom

With `time::DATE = '2025-11-02'` in New York and an `IN` subquery or a list of seven values, the query does not finish. Before the readers' workaround it finished, but lost the 25th hour.

## Cause

The workaround disables `filter_pushdown`, so the mark join of `IN` stays between the filter and the cross product.

## Fix

Partly fixed: `in_clause` is disabled too, so a list is no join. For a subquery, disabling `expression_rewriter` or `statistics_propagation` instead was tried, and keeps the wrong bound. The package would need the servers' rewriting of comparisons.

## Cost

A long list is slower in such a statement. Not measured.
