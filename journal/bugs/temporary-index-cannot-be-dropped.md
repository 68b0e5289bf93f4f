# `DROP INDEX` on a temporary table is refused once indexes take three quarters of the memory limit

- Id: new
- Section: availability
- Rank: 3
- Status: open
- Found by: a model that tested the fixes of temporary indexes, script retries and the lineage marker
- Test: `tests/regressions/test_temporary_index_cannot_be_dropped.py`
- Known issue: While indexes take three quarters of `--engine-memory-limit`, `DROP INDEX` on a temporary table is refused, although it would release that memory. Copy the rows to a table without an index, and drop the table.

## Symptom

With a limit of 64 MB, a session filled an indexed temporary table until its inserts were refused. `DROP INDEX` of the table's only index then failed with the same error, "writes to indexed temporary tables stop at 48000000 bytes".
`DROP TABLE` succeeded, and so did `DROP INDEX` below the threshold. The test passes on 0.3.0, so this is a regression of [temporary-index-blocks-keyed-writes.md](temporary-index-blocks-keyed-writes.md).

## Cause

`record_temporary_definition` (`crates/engine/src/executor/commit.rs`) records the table of every definition, also of `DROP INDEX`. The commit then calls `admit_temporary_write`, which still finds an index on that table.
Probably `index_count` of `duckdb_tables()` includes a dropped index until the commit.

## Fix

Suggested: do not record the table of a `DROP` statement.

Tried: exempting a DROP from the commit's check. The DROP then commits, but the next insert into the table is still refused, with the index's 49 MB still counted. The change was not kept, and why the index still counts was not examined.

## Cost

Not measured.
