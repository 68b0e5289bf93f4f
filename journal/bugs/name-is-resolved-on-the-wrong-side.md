# `connect` resolves a name on the wrong side

- Id: clients-17
- Section: clients
- Rank: 2
- Status: fixed
- Found by: a model that tested the documented limitations, and one that tested the leads of earlier testers, and one that tested the Python package
- Test: `tests/regressions/test_name_is_resolved_on_the_wrong_side.py`

## Symptom

A statement over local data calls the built-in `upper` although another connection has created a macro of that name. A view reads a later stored table, where DuckDB reads the registered frame. `CREATE TYPE ... AS ENUM (SELECT ...)` reads the stored table that a frame hides. `information_schema.tables` omits an attached file's tables, so a job that copies each copies none.

## Cause

In clients/python/src/pagelayer/dbapi: macros and registered names are checked once (resolver.py); syntax.py finds a source query only for a table or view; local.py and `split_references` send all catalog queries to the gateway.

## Fix

- A statement over local data that calls any function reads the stored macros again. One that reads stored tables while an object is registered checks the registered names again. An open transaction keeps both results. A transaction that has not reached the gateway reads them outside itself, so that its snapshot and its idle time start no earlier than before.
- The query of `CREATE TYPE ... AS ENUM` is routed like that of CREATE TABLE AS.
- While a database is attached, its rows are added to `information_schema`, to `duckdb_tables()` and its relatives, to `sqlite_master`, `pg_tables`, `pg_indexes` and `pg_sequences`, and to `SHOW ALL TABLES`, `SHOW DATABASES` and `SHOW SCHEMAS` (dbapi/catalog.py). They travel as a literal, because an uploaded table would list itself. A refusal would have broken dbt and SQLAlchemy with any attachment.

The other views of `pg_catalog`, and a stored view of the catalog, still omit attached databases. SQL has no catalog version to compare, which would have made the first two checks cheap.

## Cost

Medians of 30 statements, in three alternating runs on a loaded machine: `SELECT abs(a) FROM frame` took 29 to 36 ms instead of 6 ms, and now needs a gateway. A stored table's query beside a registered frame took 11 to 13 ms instead of 5 ms. `INSERT INTO t FROM frame` is unchanged, at 13 to 16 ms.
