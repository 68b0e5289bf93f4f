# Reuse answers where DuckDB fails

- Id: answers-20
- Section: answers
- Rank: 2
- Status: open
- Found by: a model that tested the documented limitations
- Test: `tests/regressions/test_reuse_answers_where_duckdb_fails.py`
- Known issue: A recurring query whose subquery has a failing cast, used only in a CASE branch that is not taken, fails at first and returns rows once it is refreshed incrementally. Use `TRY_CAST`.

## Symptom

DuckDB raises a conversion error. The service's second refresh is incremental, and returns rows.

## Cause

The analysis inlines the subquery's projection into the CASE, where DuckDB does not evaluate it.

## Fix

Not attempted yet. Do not inline a cast that can fail into CASE or TRY.

## Cost

Not measured.
