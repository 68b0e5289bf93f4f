# `DROP INDEX` on a temporary table is refused once indexes take three quarters of the memory limit

- Id: new
- Section: availability
- Rank: 3
- Status: fixed
- Found by: a model that tested the fixes of temporary indexes, script retries and the lineage marker
- Test: `tests/regressions/test_temporary_index_cannot_be_dropped.py`

## Symptom

With a limit of 64 MB, a session filled an indexed temporary table until its inserts were refused. `DROP INDEX` of the table's only index then failed with the same error, "writes to indexed temporary tables stop at 48000000 bytes".
`DROP TABLE` succeeded, and so did `DROP INDEX` below the threshold. The test passes on 0.3.0, so this is a regression of [temporary-index-blocks-keyed-writes.md](temporary-index-blocks-keyed-writes.md).

## Cause

The commit checked the table of every definition, also of `DROP INDEX`.

DuckDB 2.0.1 removes a temporary index only from the catalog: `CommitState::CommitEntryDrop` returns early for a temporary entry. In embedded DuckDB, the index kept its 12 MB after the DROP, and grew with the next insert.

## Fix

The commit no longer checks the table of a `DROP` or a `COMMENT`. The DROP releases no memory, as in DuckDB, so the table's writes stay refused until it is dropped, and the error now says so.
The test first expected an insert to succeed after the DROP. That would let the hidden index grow until it blocks other clients, so the test now copies the table instead.

## Cost

Not measured.
