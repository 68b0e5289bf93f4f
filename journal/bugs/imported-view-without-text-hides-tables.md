# An imported view without SQL text hid its tables from the guard

- Id: writes-12
- Section: writes
- Rank: 1
- Status: fixed
- Found by: models that tested result reuse and earlier leads
- Test: `tests/regressions/test_imported_view_without_text_hides_tables.py`

## Symptom

With a view that `relation.create_view()` made in DuckDB 1.4 or 1.5: a DELETE missed appends and removed 100 valid rows, a limited token read a forbidden table, a sequence repeated after a failover, `now()` was cached, and a lost column comment crashed every seal.

## Cause

`duckdb_views()` returns an empty `sql` for such a view (`ViewCatalogEntry::ToSQL`). The guard took that for a view that mentions nothing, and the repair of comments ran the empty text.

## Fix

The query is still stored. The serialized plan of `COPY FROM DATABASE ... TO temp (SCHEMA)` has its syntax tree, and `json_deserialize_sql` turns that into SQL (`crates/engine/src/catalog/entries.rs`). The guard and the repair use this text, so the view is treated as any other. A view that still has no text, such as one on a Python object, is refused without a plan and is never cached.

Treating each such view as reading everything was the suggested fix. It would have locked limited tokens out of these views, and could not repair the comments.
A first attempt converted all views in one query with `TRY`. That does not catch the error of a view on a Python object, and an error aborts the client's transaction, so the conversion has its own in-memory instance.

## Cost

Only a database with such a view pays, at an engine's first statement. In embedded DuckDB, serializing a catalog of 1,000 tables took 0.12 s, in one run on a busy machine.
