# A limited token reads a view outside its patterns

- Id: answers-30
- Section: answers
- Rank: 2
- Status: fixed
- Found by: a model that tested the PostgreSQL port and access control
- Test: `tests/regressions/test_limited_token_reads_a_view_of_values.py`

## Symptom

A token for `main.events` reads `hr.bonus_rates`. The same rows in a table are refused.

## Cause

crates/frontend/src/grant.rs checks only the scanned tables of the plan, in which views are expanded.

## Fix

A view that holds rows itself, because it names no table or has a `VALUES` list, counts among the tables that a statement reads (`crates/engine/src/guard/view_sources.rs`).
Other views outside the patterns stay readable if their tables match, as dashboards on 0.3.0 may rely on that.

DuckDB's plan names no view, so the guard finds them by name, and asks the parser and the catalog whether a word is that view, and not a column, a common table expression or another schema's table.
It follows the syntax trees of views and macros; a first version matched their words, and refused a token's own view for a column's name. With `DESCRIBE` or `SUMMARIZE`, every word still counts. Constants in a macro, in an ENUM or in the expressions of a view over matching tables are not protected.

## Cost

A statement that reaches a view, and has rows from no table or has no plan, lists the views and parses each that it reaches. Not measured.
