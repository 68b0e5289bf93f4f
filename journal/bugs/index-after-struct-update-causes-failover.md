# An index that is created after an uncommitted STRUCT update makes a DELETE cause a failover

- Id: new
- Section: availability
- Rank: 2
- Status: fixed
- Found by: a model that tried DuckDB's public bug reports on the cluster
- Test: `tests/regressions/test_index_after_struct_update_causes_failover.py`

## Symptom

The DELETE ends the term with `FATAL Error: Invalid Input Error: Failed to delete all rows from index`. Embedded DuckDB fails in the same way. With the UPDATE and the CREATE INDEX in two requests, the test passes.

## Cause

DuckDB's index build ignores a pending update of a STRUCT field, so the index holds the old keys. This is taken from the message of DuckDB's commit 2376665bc04; its source was not read.

## Fix

`CREATE INDEX` is refused if a key reads a STRUCT column and its transaction has updated the table in place. DuckDB itself refuses that for a plain column. LIST, ARRAY and UNION columns were not affected in embedded DuckDB.

## Cost

Not measured.
