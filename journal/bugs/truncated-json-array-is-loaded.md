# A JSON array that is cut after a comma loads as complete

- Id: new
- Section: clients
- Rank: 2
- Status: fixed
- Found by: a model that tested file loads
- Test: `tests/regressions/test_truncated_json_array_is_loaded.py`

## Symptom

`[{"id": 1},` loaded one row with status 0.

## Cause

DuckDB's reader of arrays stops at the end of the file without demanding the closing bracket.

## Fix

A file that starts an array must end with `]`. The test loads every prefix of a file.

## Cost

Not measured.
