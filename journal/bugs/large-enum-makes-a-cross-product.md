# Outside UTC, a query on a table with a large ENUM runs without the optimizer

- Id: new
- Section: answers
- Rank: 2
- Status: fixed
- Found by: a model that tested the fixes of answers
- Test: `tests/regressions/test_large_enum_makes_a_cross_product.py`

## Symptom

A join in WHERE is a cross product, although the query reads no TIMESTAMPTZ.

## Cause

The plan is too large to inspect. `find_fault_phrase` takes the alias for a cast, and `has_column_type` (crates/engine/src/guard/planner_faults.rs) tests all tables.

## Fix

This was a regression. Only the tables that the query reaches, also through views and macros, now count (`reaches_column_type`).
If one of them has a TIMESTAMPTZ, the query still runs without the optimizer, also for the alias `AS date`. That is part of [an open bug](date-filter-makes-a-join-a-cross-product.md).

## Cost

One more scan of the catalog for such a query.
