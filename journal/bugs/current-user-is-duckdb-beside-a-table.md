# `current_user` is 'duckdb' in a query that reads a table

- Id: answers-39
- Section: answers
- Rank: 3
- Status: fixed
- Found by: a model that tested the PostgreSQL port and access control
- Test: `tests/regressions/test_current_user_is_duckdb_beside_a_table.py`

## Symptom

`WHERE owner = current_user` silently matches no row, while `SELECT current_user` is right.

## Cause

crates/frontend/src/postgres/catalog/rewrite.rs translates session functions only in queries without a user's table.

## Fix

crates/frontend/src/postgres/session_user.rs replaces both words in every statement that is not a catalog query. A view or a macro keeps DuckDB's value.

## Cost

As in PostgreSQL, a column with one of these names needs quotes or a qualifier.
