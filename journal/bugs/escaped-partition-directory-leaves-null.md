# An escaped partition directory leaves its column NULL

- Id: clients-30
- Section: clients
- Rank: 2
- Status: fixed
- Found by: a model that tested file loads
- Test: `tests/regressions/test_escaped_partition_directory_leaves_null.py`

## Symptom

Files below `ship%20day=2027-01-08`, as DuckDB writes them, left the column `ship day` NULL.

## Cause

Only the value of a directory was decoded.

## Fix

The key is decoded too. A table that has a column with the escaped name is still matched.

## Cost

Not measured.
