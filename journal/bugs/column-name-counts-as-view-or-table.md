# A column's name counts as a view or table of `main`, and gets a limited token refused

- Id: new
- Section: answers
- Rank: 3
- Status: fixed
- Found by: the model that fixed the stored objects that stop queries
- Test: `tests/regressions/test_column_name_counts_as_view_or_table.py`

## Symptom

With a view `main.id` that calls `nextval`, a token limited to `own.*` may not run `UPDATE own.orders SET id = 2`. With a table `main.id`, it may not run `PIVOT own.orders ON id`. The refusal has no effect, and unlimited tokens are not refused on a gateway.

## Cause

Before binding, and without a plan, the guard takes every word for a possible table or view of the reachable schemas. DuckDB serializes a syntax tree only for a SELECT that it does not expand.

## Fix

The parser decides (`crates/engine/src/guard/table_names.rs`). The guard replaces each word that equals the name of a table or view with `(x CROSS JOIN y)`, which the grammar accepts only as a table. A syntax error proves that the word is none.
The places where DuckDB 2.0.1's grammar takes a table but no join were read from its source: after `FROM`, `INTO`, `JOIN`, `TABLE`, `TRUNCATE` and `UPDATE` a word always counts. So does every word of a statement with `AT (...)`, `DESCRIBE`, `SHOW`, `SUMMARIZE`, `query()` or `query_table()`.
The words inside a macro or a trigger are not narrowed.

## Cost

One more parse for each such word, up to 64 for a name, in a statement without a plan or one that may reach a view on a sequence. Not measured.
