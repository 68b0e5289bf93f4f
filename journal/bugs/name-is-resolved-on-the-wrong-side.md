# `connect` resolves a name on the wrong side

- Id: clients-17
- Section: clients
- Rank: 2
- Status: open
- Found by: a model that tested the documented limitations, and one that tested the leads of earlier testers, and one that tested the Python package
- Test: `tests/regressions/test_name_is_resolved_on_the_wrong_side.py`
- Known issue: `pagelayer.connect` misses macros and tables that others create later, reads a stored table instead of a frame in `AS ENUM (SELECT ...)`, and omits attached files from catalog queries. Use distinct names, and reconnect after DDL.

## Symptom

A statement over local data calls the built-in `upper` although another connection has created a macro of that name. A view reads a later stored table, where DuckDB reads the registered frame. `CREATE TYPE ... AS ENUM (SELECT ...)` reads the stored table that a frame hides. `information_schema.tables` omits an attached file's tables, so a job that copies each copies none.

## Cause

In clients/python/src/pagelayer/dbapi: macros and registered names are checked once (resolver.py); syntax.py finds a source query only for a table or view; local.py and `split_references` send all catalog queries to the gateway.

## Fix

Not attempted yet. Check again when the catalog's version changes. Route an ENUM's query as for CREATE TABLE AS. Add the local catalog rows, or refuse while a database is attached.

## Cost

Not measured.
