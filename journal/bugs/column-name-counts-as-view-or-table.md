# A column's name counts as a view or table of `main`, and gets a limited token refused

- Id: new
- Section: answers
- Rank: 3
- Status: open
- Found by: the model that fixed the stored objects that stop queries
- Test: `tests/regressions/test_column_name_counts_as_view_or_table.py`
- Known issue: A limited token's write, PIVOT or query with untyped parameters can be refused if one of its column names is also the name of a forbidden table, or of a view on a sequence, in `main`. Rename that object, or move it to another schema.

## Symptom

With a view `main.id` that calls `nextval`, a token limited to `own.*` may not run `UPDATE own.orders SET id = 2`. With a table `main.id`, it may not run `PIVOT own.orders ON id`. The refusal has no effect, and unlimited tokens are not refused on a gateway.

## Cause

Before binding, and without a plan, the guard takes every word for a possible table or view of the reachable schemas. DuckDB serializes a syntax tree only for a SELECT that it does not expand.

## Fix

Not attempted yet. Telling expressions from table names by their tokens was considered and rejected: a wrong guess about the grammar would leak a table, where today's error only refuses. Suggested: narrow the names with the syntax tree of a write's source query, and of a SELECT with untyped parameters.

## Cost

Not measured.
