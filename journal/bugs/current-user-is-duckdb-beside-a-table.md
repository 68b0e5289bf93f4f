# `current_user` is 'duckdb' in a query that reads a table

- Id: answers-39
- Section: answers
- Rank: 3
- Status: open
- Found by: a model that tested the PostgreSQL port and access control
- Test: `tests/regressions/test_current_user_is_duckdb_beside_a_table.py`
- Known issue: On the PostgreSQL port, `current_user` is 'duckdb' instead of the token's name in a query that reads a table, so a filter on it matches no row. Select it alone, and pass it as a parameter.

## Symptom

`WHERE owner = current_user` silently matches no row, while `SELECT current_user` is right.

## Cause

crates/frontend/src/postgres/catalog/rewrite.rs translates session functions only in queries without a user's table.

## Fix

Not attempted yet. Replace `current_user` and `session_user` by their tokens in every query.

## Cost

Not measured.
