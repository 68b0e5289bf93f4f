# A VALUES list in parentheses stores other values if the gateway rewrites its INSERT

- Id: new
- Section: writes
- Rank: 2
- Status: fixed
- Found by: a model that tested tables with many partitions
- Test: `tests/regressions/test_parenthesized_values_lose_column_types.py`

## Symptom

`INSERT INTO codes (code) (VALUES (1.50), (2), ((SELECT ...)))` stores '2' in a text column, as DuckDB does. It stores '2.00' if the subquery reads the partitioned table `codes`, or if the statement is slow and a seal moves it to a second engine.
0.3.0 does both. The test has only the first form, because the second depends on a seal's timing.

## Cause

DuckDB casts each value of an `INSERT`'s own list to its column's type. As a query of its own, the list has one type for each column.
`find_source_query` in `crates/engine/src/sql/source_query.rs` and `create_rewrite` in `partition/statement.rs` exclude a list only if the query's first token is `VALUES`.

## Fix

Both places call `is_values_list`, which looks through parentheses. A list that is an operand of a set operation is an ordinary query, as in DuckDB.
The old check left `VALUES (...) UNION ALL FROM t` without the sort that keeps an insert from reading its own rows.

## Cost

A slow `INSERT` of such a list is not moved to a second engine, like one without parentheses. Not measured.
