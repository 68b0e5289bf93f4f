# One thread's query on a SharedReader makes another thread's join a cross product

- Id: new
- Section: answers
- Rank: 2
- Status: fixed
- Found by: a model that tested the fixes of answers
- Test: `tests/regressions/test_shared_reader_thread_makes_another_a_cross_product.py`

## Symptom

A join of 0.05 s with a filter on an ordinary day does not finish beside `count(*) FILTER (date_trunc('month', time) = '2025-06-01')`.

## Cause

The first query disables `expression_rewriter` for the instance. The second one's check of scan bounds times out, for the statement and for its replacement (clients/python/src/pagelayer/planner_faults.py).

## Fix

This was a regression. After the timeout, the bound plan decides: the replacement runs if every use of a date or timestamp in a condition is inside a hidden comparison (`hides_all_local_times`).
Otherwise, as for a comparison in a view's text, the statement still loses the pushdown. That is part of [an open bug](date-filter-makes-a-join-a-cross-product.md).
A statement without a plan disables `expression_rewriter` only if it, or a view or macro that it may use, has `date_trunc`.

## Cost

Such a filter still waits up to 2 s for the other thread, and then skips no row group.
