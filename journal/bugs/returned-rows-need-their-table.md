# The relation of a `RETURNING` clause cannot be queried after its table has been dropped or renamed

- Id: new
- Section: clients
- Rank: 3
- Status: fixed
- Found by: a model that tested the fixes of the Python package
- Test: `tests/regressions/test_returned_rows_need_their_table.py`

## Symptom

`relation = connection.sql("DELETE FROM t RETURNING *")`, then `DROP TABLE t`, then `relation.filter("id = 1")` raises `CatalogException`. It works in DuckDB and on 0.3.0, so this is a regression. A query of `RETURNING id, name AS label` is also refused now if any other column of the table has a collation.

## Cause

[The fix for collations](materialize-loses-a-collation.md) probes the target only when the relation is queried, by its name (`check_target_collations` in clients/python/src/pagelayer/dbapi/connection.py:414). If a returned column has an alias, it probes all columns.

## Fix

`sql()` probes the target's collations before the write, outside a transaction that has not reached the gateway yet. The relation needs the table no more.

## Cost

Up to two requests for a write with RETURNING in `sql()`; not measured.
