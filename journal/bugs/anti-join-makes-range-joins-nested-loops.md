# A semi or anti join with a residual condition makes the statement's range joins nested loops

- Id: new
- Section: answers
- Rank: 3
- Status: fixed
- Found by: a model that tested the fixes of DuckDB's planner faults
- Test: `tests/regressions/test_anti_join_makes_range_joins_nested_loops.py`

## Symptom

`(FROM f ANTI JOIN g ON f.k = g.k AND f.id + g.k > 100000) a JOIN f b ON a.id > b.id - 1 AND a.id < b.id + 1`, with 100,000 rows in `f`, was cancelled after 6 s. It took 0.4 s on 0.3.0, so this is a regression.

## Cause

[The fix for semi joins](semi-join-on-inequalities-loses-nulls.md) raises `nested_loop_join_threshold` for the whole statement (crates/engine/src/guard/planner_faults.rs:34). `is_complex_semi_join` accepts a join without any inequality, which cannot become an IEJoin.

## Fix

The workaround applies only if the join's conditions have at least two inequalities, which an IEJoin needs.

## Cost

None.
