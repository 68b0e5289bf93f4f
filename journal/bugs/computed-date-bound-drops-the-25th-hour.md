# A date filter whose bound comes from a list or a struct still drops the rows of a day's 25th hour

- Id: new
- Section: answers
- Rank: 2
- Status: open
- Found by: a model that tested the fixes of DuckDB's planner faults
- Test: `tests/regressions/test_computed_date_bound_drops_the_25th_hour.py`
- Known issue: On a 25-hour day, `column::DATE = bound` on a TIMESTAMPTZ can drop the last hour on a server too, if the bound uses `list_max`, or uses `split_part` or a subscript beside a comma join. Pass a plain date.

## Symptom

In `America/New_York`, a row at 23:30 on 2025-11-02 does not match `FROM events, g WHERE events.k = g.k AND time::DATE = split_part('x_2025-11-02', '_', 2)::DATE`. It matches with `JOIN ... USING`.
The bounds `string_split(...)[1]::DATE` and `getvariable('d').day` do the same. With `list_max([DATE '2025-11-02'])`, the row is dropped without a join too.
This is a variant of [date-filter-drops-the-25th-hour](date-filter-drops-the-25th-hour.md).

## Cause

`may_end_with_long_day` (crates/engine/src/planner_faults.rs) ignores a bound that `format_constant_expression` cannot format if the plan has a cross product, [to keep the join fast](date-filter-makes-a-join-a-cross-product.md).
Inferred for `list_max`: its serialized aggregate has a `BOUND_REF`, so `reads_column` takes the bound for a column.

## Fix

Not attempted yet. Suggested: format list and struct access in constant expressions, and let `reads_column` follow only an expression's children.

## Cost

Not measured.
