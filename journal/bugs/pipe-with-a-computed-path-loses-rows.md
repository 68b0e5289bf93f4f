# `connect` loses the rows of a pipe whose path an attached view computes

- Id: new
- Section: clients
- Rank: 2
- Status: fixed
- Found by: a model that checked the changed tests and the fixed entries
- Test: `tests/regressions/test_pipe_with_a_computed_path_loses_rows.py`

## Symptom

The view read `read_csv('rows' || '.csv')`, a pipe with three rows. The `INSERT` succeeded and stored none.

## Cause

The check for pipes tests each string of a definition, and evaluates no expression. A bind then consumes the rows that it samples. This remains after [an earlier fix](pipe-in-an-attached-view-loses-rows.md).

## Fix

The check evaluates the first argument of each file reader in a definition, on a cursor of its own that has the connection's variables (`dbapi/attached_paths.py`). It first replaces a macro's parameters by the call's arguments or defaults, and a call of a macro in the argument by its body (`dbapi/definitions.py`). It follows `query` and `query_table` too.
`duckdb_functions()` lacks the defaults, so they are read from DuckDB's list of candidates for a call that fits no overload.

Asking DuckDB's binder for the paths was tried first: `EXPLAIN` names no file, and `json_serialize_plan` fails for the CSV and JSON readers.

## Cost

A local query for each computed path, and one failing bind for each attached macro with parameters when the definitions are loaded. Not measured.
