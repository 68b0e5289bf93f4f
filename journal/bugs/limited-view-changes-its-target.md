# A limited token's view comes to read a forbidden table

- Id: answers-29
- Section: answers
- Rank: 2
- Status: fixed
- Found by: a model that tested the documented limitations
- Test: `tests/regressions/test_limited_view_changes_its_target.py`

## Symptom

The token's own read of the view is refused, but it reads `main.salaries` from the copy that an administrator's job makes.

## Cause

A view is checked only at its creation, and DuckDB resolves its names at each use.

## Fix

A limited token's stored view is refused if a name without a schema could come to mean a forbidden table: that name in `main`, or an existing table or view of that name in any schema.
The names come from the syntax tree, with the scopes of common table expressions, and from the strings of `query()` and `query_table()` and the bodies of macros. Requiring a schema always would have refused the usual views of a token for `main.*`.

Views that exist are not checked again. A table that is created later in a third schema is reached only by a reader that puts that schema on its search path, so the manual still calls such views untrusted.

## Cost

`CREATE VIEW` with such a name lists the tables once. Not measured.
