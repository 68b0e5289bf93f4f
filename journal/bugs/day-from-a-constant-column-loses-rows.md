# A date filter whose bound is a constant column of a subquery loses rows on a server

- Id: new
- Section: answers
- Rank: 2
- Status: fixed
- Found by: a model that tested the clients and connectors
- Test: `tests/regressions/test_day_from_a_constant_column_loses_rows.py`

## Symptom

`WITH days AS (SELECT time::DATE AS day, DATE '2026-06-10' AS report_day FROM scans) SELECT count(*) FROM days WHERE day = report_day` gave 0 instead of 1, on the gateway and on a query service. `CREATE TABLE AS` stored no row. `reader.execute` answers correctly.

## Cause

`may_become_constant` (`crates/engine/src/guard/planner_faults/zoned_casts.rs`) takes every column reference for variable. DuckDB pushes the filter through the projection, where the column is a constant, and derives [the faulty bound](zoned-cast-filter-skips-rows.md).

## Fix

The check follows each column reference through the plan's operators to the projections that define it (`crates/engine/src/guard/planner_faults/zoned_casts/constant_columns.rs`), with one set of constants for each branch of a union and each side of a join.
It evaluates the bound with those constants, so only a faulty day gets the workaround. Matching constants to references by type was rejected: one `now()` in a subquery would have made every `column::DATE` a bound.

## Cost

A bound whose value the check cannot compute gets the workaround on every day, as it does in the filter's own text. Not measured.
