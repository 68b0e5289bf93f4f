# A relation of `UNPIVOT`, `PIVOT`, `TABLE`, `SUMMARIZE` or a parenthesized `WITH` query keeps the rows of its creation

- Id: new
- Section: clients
- Rank: 2
- Status: fixed
- Found by: a model that tested the clients and connectors
- Test: `tests/regressions/test_relation_of_unpivot_keeps_old_rows.py`

## Symptom

`relation = connection.sql("UNPIVOT t ON a, b")`, then an INSERT into `t`, then `relation.fetchall()` or `relation.insert_into(...)`. DuckDB runs the query at each read, and includes the new rows. The package gives the old rows for ever, without an error. `PIVOT ... IN (...)`, `TABLE t`, `SUMMARIZE t`, `WITH x AS (...) UNPIVOT x ...` and `WITH x AS (...) (FROM x)` do the same.

## Cause

`Connection.sql` (clients/python/src/pagelayer/dbapi/connection.py:42 and 158-162) is lazy only for the verbs in `LAZY_VERBS`, and materializes any other query. After `WITH`, `analyze_statement` (syntax.py:52) finds no verb at all for these forms.

## Fix

`Connection.sql` makes every statement of the type SELECT without a nested write lazy. `TABLE`, `SUMMARIZE`, `DESCRIBE` and `SHOW` become subqueries. `analyze_statement` finds the verb after `WITH` for these forms. A PIVOT without an IN list still runs at once.

## Cost

Such a relation is described when it is created, and runs at each read. Not measured.
