# The later statements of a reader's script can miss the planner workarounds

- Id: new
- Section: answers
- Rank: 2
- Status: fixed
- Found by: a model that tested the fixes of clients
- Test: `tests/regressions/test_reader_script_skips_planner_workarounds.py`

## Symptom

`SET TimeZone = ...; CREATE TEMP TABLE kinds AS PIVOT ...; CREATE TEMP TABLE report (...); INSERT INTO report SELECT count(*) FROM scans WHERE time::DATE = '2025-11-02'` stores 0 instead of 1, without an error. The same statements in separate calls store 1, and so did the script before [its result was fixed](reader-script-drops-its-rows.md).

## Cause

`_execute_statements` (clients/python/src/pagelayer/planner_faults.py) plans all statements from `find_result_index` on before the first of them runs. It skips one that names a table or prepared statement that does not exist yet, and plans the others with the old time zone and variables. `find_result_index` also stops at statements without rows: `CREATE TABLE ... AS PIVOT`, a PRAGMA, and any text with `returning`, even in a string.

## Fix

Each statement is planned just before it runs, and runs by itself. A statement without effect follows it in the same call, so that DuckDB stores its rows.
The checks and the later statements run through `connection.sql`, which leaves the connection's stored result alone. `find_result_index` and its guesses are gone.
The first version of this fix failed after a result that was not fetched to its end, which `connection.sql` refuses. Each call now ends that result first.

The same kind had more cases, which now get the workarounds too: `CALL query(...)`, `EXPLAIN ANALYZE INSERT`, and a query whose rows the script discards.
A statement that cannot be planned, because it names a pipe or its EXPLAIN fails, had none. It now gets each that the time zone and the catalog make possible.

## Cost

If a PIVOT, a PRAGMA, an EXECUTE or a RETURNING clause follows a statement with rows, its rows pass through a relation, which renames a repeated column name.
Such a result counts as one without rows if its only column is named `Count` or `Success`.
Outside UTC, a statement that names a pipe runs without filter pushdown.
