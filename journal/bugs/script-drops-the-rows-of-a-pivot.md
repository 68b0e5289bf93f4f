# A script of `connect` returns a later row count instead of the rows of its PIVOT

- Id: new
- Section: clients
- Rank: 3
- Status: fixed
- Found by: a model that tested the clients and file loads
- Test: `tests/regressions/test_relation_reads_later_parameter_values.py`

## Symptom

`PIVOT ...; DELETE ...` returned the DELETE's count. DuckDB returns the pivot's rows.

## Cause

DuckDB gives such a query the type MULTI, which did not count as returning rows.

## Fix

A MULTI statement that is a query is kept as any other query of a script is.

## Cost

None.
