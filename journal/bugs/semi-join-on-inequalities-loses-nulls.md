# A semi join on inequalities turns NULLs into other values

- Id: new
- Section: answers
- Rank: 2
- Status: open
- Found by: a model that fixed reuse, with generated queries; an earlier tester saw it in DuckDB's tests
- Test: `tests/regressions/test_semi_join_on_inequalities_loses_nulls.py`
- Known issue: In DuckDB 2.0.1, a SEMI or ANTI JOIN on two inequalities and a further condition, without an equality, can turn NULLs into other values or return wrong rows. Writing it with EXISTS gave the right result in our test.

## Symptom

`count(note)` is 839 instead of 634, and a text column can hold invalid UTF-8. Stock DuckDB 2.0.1 gives the same.

## Cause

DuckDB's semi IEJoin with a residual condition drops the validity of its left input. DuckDB has fixed that after 2.0.1 (896e9932939), and lost rows of semi and anti joins with a third comparison (9bfc45a9d48).

## Fix

No optimizer rule chooses that operator. `merge_join_threshold` does not apply to semi joins: the answer stayed wrong. `nested_loop_join_threshold` turns every range join into a nested loop,
so that a join of 200,000 rows with 20,000 bands took 8.2 s instead of 0.08 s, and the cost is quadratic. It was not applied.
Suggested: upgrade DuckDB, or raise that threshold only for a statement whose plan has such a join.

## Cost

None so far.
