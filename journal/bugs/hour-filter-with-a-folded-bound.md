# A date_trunc filter with a folded bound matches the repeated hour

- Id: new
- Section: answers
- Rank: 2
- Status: fixed
- Found by: a model that tested the last fixes before the release
- Test: `tests/regressions/test_hour_filter_with_a_folded_bound.py`

## Symptom

The hour before the repeated one has twice its rows.

## Cause

`may_become_constant` in crates/analysis/src/bounds.rs takes no column for a constant. Its namesake in crates/engine/src/guard/planner_faults/zoned_casts/constant_columns.rs needs all operands of AND and OR to be constant.

## Fix

One constant operand makes an AND or an OR count as constant. The analysis takes any comparison of `date_trunc` for a bound if a projection or a union of the plan has a constant.

## Cost

Outside UTC, such a query gets no incremental refresh.
