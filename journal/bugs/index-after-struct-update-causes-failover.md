# An index that is created after an uncommitted STRUCT update makes a DELETE cause a failover

- Id: new
- Section: availability
- Rank: 2
- Status: open
- Found by: a model that tried DuckDB's public bug reports on the cluster
- Test: `tests/regressions/test_index_after_struct_update_causes_failover.py`
- Known issue: If one script or transaction updates a STRUCT column and then creates an index on its field, a later DELETE of an updated row causes a failover. Commit the UPDATE before CREATE INDEX.

## Symptom

The DELETE ends the term with `FATAL Error: Invalid Input Error: Failed to delete all rows from index`. Embedded DuckDB fails in the same way. With the UPDATE and the CREATE INDEX in two requests, the test passes.

## Cause

DuckDB's index build ignores a pending update of a STRUCT field, so the index holds the old keys. This is taken from the message of DuckDB's commit 2376665bc04; its source was not read.

## Fix

Not attempted yet. Suggested: take DuckDB's fix, or refuse CREATE INDEX in a transaction that has updated the table.

## Cost

Not measured.
