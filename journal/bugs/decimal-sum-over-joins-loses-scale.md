# A decimal sum over joins was 100 times too large

- Id: new
- Section: answers
- Rank: 2
- Status: fixed
- Found by: a model that tested the query service's reuse, in DuckDB's own tests
- Test: `tests/regressions/test_decimal_sum_over_joins_loses_scale.py`

## Symptom

A `sum` of a DECIMAL with two places over two joins, with a HAVING clause, gave 1990000.00 instead of 19900.00.

## Cause

DuckDB 2.0.1's rule `partial_aggregate_pushdown` exports the state of a specialized sum without its scale (DuckDB's later test `sum_no_overflow_decimal_state`).

## Fix

The rule is disabled wherever `row_group_pruner` is. A stock connection to a mount needs the setting.

## Cost

Aggregations over joins that multiply rows lose that optimization. Not measured.
