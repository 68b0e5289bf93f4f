# A semi join on inequalities turns NULLs into other values

- Id: new
- Section: answers
- Rank: 2
- Status: open
- Found by: a model that fixed reuse, with generated queries; an earlier tester saw it in DuckDB's tests
- Test: `tests/regressions/test_semi_join_on_inequalities_loses_nulls.py`
- Known issue: On a stock DuckDB 2.0.1 connection, such as `reader.connection`, a SEMI or ANTI JOIN on two inequalities and a further condition can lose NULLs or rows. Use `reader.execute`, write EXISTS, or run `SET nested_loop_join_threshold = 1000000000000`.

## Symptom

`count(note)` is 839 instead of 634, and a text column can hold invalid UTF-8. Stock DuckDB 2.0.1 gives the same.

## Cause

DuckDB's semi IEJoin with a residual condition drops the validity of its left input. DuckDB has fixed that after 2.0.1 (896e9932939), and lost rows of semi and anti joins with a third comparison (9bfc45a9d48).

## Fix

Fixed on gateways and query services (crates/engine/src/guard/planner_faults.rs). If a statement's bound plan has a semi or anti join with two inequalities and a residual or a third condition, it runs with the maximum `nested_loop_join_threshold`.
Hash joins do not depend on that setting. No optimizer rule chooses the IEJoin, and `merge_join_threshold` does not apply to semi joins.

The `execute` of the package's readers does the same, by the physical plan (clients/python/src/pagelayer/planner_faults.py).
A local statement of `connect` lost them too. It gets the setting if its text has SEMI or ANTI and two inequalities (clients/python/src/pagelayer/dbapi/semi_joins.py), which misses a join in an attached view.

Still open on a stock connection, which includes `reader.connection`: no statement passes through pagelayer's code, and the setting would apply to every query. It makes every range join quadratic.
A test shows that the setting avoids the fault. [Both attempts for `reader.connection`](date-filter-drops-the-25th-hour.md#fix) failed.

## Cost

The range joins of such a statement are nested loops: a join of 200,000 rows with 20,000 bands took 8.2 s instead of 0.08 s in stock DuckDB. Every statement that reaches SEMI or ANTI is bound once more.
