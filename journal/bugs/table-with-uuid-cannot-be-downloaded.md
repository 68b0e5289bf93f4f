# A stored table with a UUID, JSON, BIT, BIGNUM or TIMETZ column cannot be read by a local statement

- Id: new
- Section: clients
- Rank: 3
- Status: fixed
- Found by: a model that tested the clients and connectors
- Test: `tests/regressions/test_table_with_uuid_cannot_be_downloaded.py`

## Symptom

`SELECT python_function(n) FROM t` and `CREATE TABLE attached.t AS FROM t` fail with `ConversionException: Could not convert string 'aÁ' to UUID` if `t` has such a column, even one that the query does not use. In a transaction the error counts as DuckDB's own, so a later `commit()` rolls back without an error.

## Cause

`format_collation_probe` (clients/python/src/pagelayer/dbapi/equivalence.py:94-101) probes each column whose Arrow type is a string with `coalesce(first(column), 'aÁ')`. These types travel as strings too, and the literal cannot be cast to them.

## Fix

The probe skips the fields that have `pagelayer:duckdb_type`.

## Cost

Not measured.
