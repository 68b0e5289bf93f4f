# A stored table with a UUID, JSON, BIT, BIGNUM or TIMETZ column cannot be read by a local statement

- Id: new
- Section: clients
- Rank: 3
- Status: open
- Found by: a model that tested the clients and connectors
- Test: `tests/regressions/test_table_with_uuid_cannot_be_downloaded.py`
- Known issue: With `pagelayer.connect`, a Python function over a stored table with a UUID, JSON, BIT, BIGNUM or TIMETZ column fails, and so does its copy into an attached file. Cast those columns to VARCHAR in a temporary table.

## Symptom

`SELECT python_function(n) FROM t` and `CREATE TABLE attached.t AS FROM t` fail with `ConversionException: Could not convert string 'aÁ' to UUID` if `t` has such a column, even one that the query does not use. In a transaction the error counts as DuckDB's own, so a later `commit()` rolls back without an error.

## Cause

`format_collation_probe` (clients/python/src/pagelayer/dbapi/equivalence.py:94-101) probes each column whose Arrow type is a string with `coalesce(first(column), 'aÁ')`. These types travel as strings too, and the literal cannot be cast to them.

## Fix

Not attempted yet. Skip the fields that have `pagelayer:duckdb_type`.

## Cost

Not measured.
