# A CASE on a constant column makes a join a cross product

- Id: new
- Section: availability
- Rank: 2
- Status: open
- Found by: a model that tested the fixes of time zones
- Test: `tests/regressions/test_label_column_makes_a_join_a_cross_product.py`
- Known issue: Outside UTC, a server loses its hash joins if a statement has `column::DATE` and compares a date with a constant column of a UNION that has more than 64 different branches. Write the constant in the comparison.

## Symptom

A join of 600,000 and 3,000 rows took 2.7 s instead of 0.12 s.

## Cause

`may_become_constant` (`crates/engine/src/guard/planner_faults/zoned_casts/constant_columns.rs`) ignores a CASE's result branches, and a bound that cannot be evaluated counts as faulty.

## Fix

`list_reduced_constants` replaces such a bound with those of its branches that can become constant, also below a cast or a function. The check evaluates each, and a branch with a variable column is no bound.

Still open for a constant date column of a UNION with more than 64 different branches. `MAX_PATH_COUNT` bounds the check's work, and beyond it a constant's value is unknown. Taking that for safe would [lose rows](day-from-a-constant-column-loses-rows.md). No other representation was tried.

## Cost

As before, a bound that the check cannot compute gets the workaround on every day, such as a function with such a CASE in two operands.
