# A date filter whose bound comes from a list or a struct still drops the rows of a day's 25th hour

- Id: new
- Section: answers
- Rank: 2
- Status: fixed
- Found by: a model that tested the fixes of DuckDB's planner faults
- Test: `tests/regressions/test_computed_date_bound_drops_the_25th_hour.py`

## Symptom

In `America/New_York`, a row at 23:30 on 2025-11-02 does not match `FROM events, g WHERE events.k = g.k AND time::DATE = split_part('x_2025-11-02', '_', 2)::DATE`. It matches with `JOIN ... USING`.
The bounds `string_split(...)[1]::DATE` and `getvariable('d').day` do the same. With `list_max([DATE '2025-11-02'])`, the row is dropped without a join too.
This is a variant of [date-filter-drops-the-25th-hour](date-filter-drops-the-25th-hour.md).

## Cause

The check ignored a bound that `format_constant_expression` could not format if the plan had a cross product, [to keep the join fast](date-filter-makes-a-join-a-cross-product.md).
Inferred for `list_max`: its serialized aggregate has a `BOUND_REF`, so `reads_column` takes the bound for a column.

## Fix

A bound now counts as faulty unless it is evaluated and found harmless (crates/engine/src/guard/planner_faults/zoned_casts.rs). That is cheap, because [the comparison is hidden](date-filter-makes-a-join-a-cross-product.md) and the optimizer stays on.
An operand is a bound unless a column must remain in it, which `CASE WHEN false THEN column ELSE day END` had shown too. With several rows of parameters, every bound counts.

The same kind had three more gaps. A statement that calls a sequence function is now planned too, in a transaction that may write. A PIVOT without an IN list is planned with `FROM source` in its place, and runs without the optimizer if that fails or finds a bound.
Reuse printed a comparison that it could not turn into a window, such as `$1 IS NULL OR time::DATE = $1` or one with `TRY_CAST`, so its second run lost the row. It now prints `least(CAST(...))`.

## Cost

A comparison whose bound cannot be evaluated skips no row group. Not measured.
