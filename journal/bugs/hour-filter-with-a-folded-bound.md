# A date_trunc filter with a folded bound matches the repeated hour

- Id: new
- Section: answers
- Rank: 2
- Status: open
- Found by: a model that tested the last fixes before the release
- Test: `tests/regressions/test_hour_filter_with_a_folded_bound.py`
- Known issue: On a server, `date_trunc('hour', column) = bound` can include the first pass of a repeated hour if the bound is a CASE whose AND or OR has a deciding constant or, in a recurring query, a constant column of a UNION. Write the constant in the comparison.

## Symptom

The hour before the repeated one has twice its rows.

## Cause

`may_become_constant` in crates/analysis/src/bounds.rs takes no column for a constant. Its namesake in crates/engine/src/guard/planner_faults/zoned_casts/constant_columns.rs needs all operands of AND and OR to be constant.

## Fix

Not attempted.

## Cost

None.
