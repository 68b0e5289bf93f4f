# The later statements of a reader's script can miss the planner workarounds

- Id: new
- Section: answers
- Rank: 2
- Status: open
- Found by: a model that tested the fixes of clients
- Test: `tests/regressions/test_reader_script_skips_planner_workarounds.py`
- Known issue: In a script of `reader.execute`, the statements after its last query, a PIVOT, a PRAGMA, an EXECUTE or the word `returning` can have a stock connection's planner faults, such as the loss of the 25th hour. Run each statement in its own call.

## Symptom

`SET TimeZone = ...; CREATE TEMP TABLE kinds AS PIVOT ...; CREATE TEMP TABLE report (...); INSERT INTO report SELECT count(*) FROM scans WHERE time::DATE = '2025-11-02'` stores 0 instead of 1, without an error. The same statements in separate calls store 1, and so did the script before [its result was fixed](reader-script-drops-its-rows.md).

## Cause

`_execute_statements` (clients/python/src/pagelayer/planner_faults.py) plans all statements from `find_result_index` on before the first of them runs. It skips one that names a table or prepared statement that does not exist yet, and plans the others with the old time zone and variables. `find_result_index` also stops at statements without rows: `CREATE TABLE ... AS PIVOT`, a PRAGMA, and any text with `returning`, even in a string.

## Fix

None yet. Run each statement by itself and keep the rows of the last result, or apply every workaround if a later statement cannot be planned or follows a SET.

## Cost

Not measured.
