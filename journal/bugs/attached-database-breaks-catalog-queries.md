# With an attached database, `duckdb_functions()` and a schema-qualified catalog column raise `BinderException`

- Id: new
- Section: clients
- Rank: 3
- Status: fixed
- Found by: a model that tested the fixes of the Python package
- Test: `tests/regressions/test_attached_database_breaks_catalog_queries.py`

## Symptom

After `CREATE MACRO scratch.add_one(number) AS number + 1` in an attached database, every read of `duckdb_functions()` fails. With an attached table, so does `SELECT information_schema.columns.column_name FROM information_schema.columns`. Both work in DuckDB and on 0.3.0, so this is a regression. A qualified column of `information_schema.tables` fails on 0.3.0 too.

## Cause

[The fix for catalog queries](name-is-resolved-on-the-wrong-side.md) adds an offset to each column whose name ends with `_oid` (clients/python/src/pagelayer/dbapi/catalog.py:113), and `database_oid` of `duckdb_functions()` is VARCHAR. It also replaces the view by a subquery (line 71), whose alias has no schema.

## Fix

An identifier is cast to BIGINT before its offset is added, and back to its column's type. The schema is removed from columns that are qualified with a replaced view, which also repairs `information_schema.tables.x`. A computed column without an alias is then named without that schema.

## Cost

None.
