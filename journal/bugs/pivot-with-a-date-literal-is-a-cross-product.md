# A PIVOT with the word DATE, or an aliased comparison, runs without the optimizer

- Id: new
- Section: answers
- Rank: 2
- Status: fixed
- Found by: a model that tested the fixes of query answers
- Test: `tests/regressions/test_workaround_makes_a_cross_product.py`

## Symptom

Outside UTC, a join in WHERE becomes a cross product in a PIVOT whose outer query names a pivoted column, on every day. On a 25-hour day, so it does beside `time::DATE = ? AS name` or a WINDOW clause with `?` markers. The first is a regression of [hiding comparisons](date-filter-makes-a-join-a-cross-product.md).

## Cause

The substitute for the PIVOT lacked the pivoted columns, and a statement without a plan counts as faulty. The check of the hidden comparison saw that its alias had moved, and that the markers were numbered.

## Fix

The substitute gets a NULL column for each name in the statement. The check ignores aliases, since it compares the result's names, and numbers the markers too (crates/engine/src/guard/planner_faults.rs).

## Cost

One more binding for such a PIVOT. If the substitute still has no plan, as with an unqualified column of another table beside the PIVOT, the statement runs without the optimizer.
