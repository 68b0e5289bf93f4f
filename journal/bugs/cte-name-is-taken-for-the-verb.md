# A query with parameters returns no rows if a common table expression is named `merge`, `update`, `insert` or `delete`

- Id: new
- Section: clients
- Rank: 2
- Status: fixed
- Found by: a model that tested the clients and connectors
- Test: `tests/regressions/test_cte_name_is_taken_for_the_verb.py`

## Symptom

`execute("WITH merge AS (FROM t) FROM merge WHERE id > ?", [2]).fetchall()` returns `[]` without an error; DuckDB returns the rows. Without parameters the rows are right, but a DataFrame that the query names is not found.

## Cause

`analyze_statement` (clients/python/src/pagelayer/dbapi/syntax.py:52) takes the first of `WRITE_WORDS` at depth 0 for the verb, and these words are not reserved. `run_on_gateway` (router.py:194) then sends the query as an update, which discards its rows.

## Fix

A word after `WITH`, `RECURSIVE` or a comma is a name, and the search for the verb continues.

## Cost

Not measured.
