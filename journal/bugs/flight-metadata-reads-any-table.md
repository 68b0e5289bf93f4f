# A limited token read any table through Flight SQL's GetTables

- Id: answers-11
- Section: answers
- Rank: 1
- Status: fixed
- Found by: a model that tested the PostgreSQL port and access control
- Test: `tests/regressions/test_flight_metadata_reads_any_table.py`

## Symptom

A temporary view named `duckdb_views` ran inside GetTables, and returned a value of a forbidden table in its error.

## Cause

The catalog queries ran in the client's session without its grant, and `information_schema.tables` names the view `duckdb_views` without a qualifier.

## Fix

The queries now run with the client's own grant and statement timeout. A flag of the request adds only DuckDB's catalog functions, so a table that such a query reaches is still checked. They call `system.main.duckdb_tables()` and its kin, and name no view.

Rejected: a new session. GetTables would lose the tables that the client's transaction has created.

## Cost

Not measured.
