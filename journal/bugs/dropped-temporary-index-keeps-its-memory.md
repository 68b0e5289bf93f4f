# A temporary table stays at the limit of temporary indexes after `DROP INDEX`

- Id: new
- Section: availability
- Rank: 3
- Status: open
- Found by: a model that tested the fixes of temporary indexes, script retries and the lineage marker
- Test: `tests/regressions/test_dropped_temporary_index_keeps_its_memory.py`
- Known issue: `DROP INDEX` on a temporary table releases no memory, so a table whose index has reached three quarters of `--engine-memory-limit` still refuses rows. Copy the rows to a table without an index, and drop the table.

## Symptom

The insert after the DROP fails with "writes to indexed temporary tables stop at 48000000 bytes". 0.3.0 has no such limit.

## Cause

DuckDB 2.0.1 removes a temporary index only from the catalog, and goes on filling it ([temporary-index-cannot-be-dropped.md](temporary-index-cannot-be-dropped.md)).

## Fix

Not attempted yet. Exempting the table would let the hidden index grow until it blocks other clients. Suggested: take DuckDB's fix, or copy the table at the DROP.

## Cost

Not measured.
