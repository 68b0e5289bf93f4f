# The indexes of stored tables block writes to small temporary tables with a key while a transaction is open

- Id: new
- Section: availability
- Rank: 3
- Status: fixed
- Found by: a model that tested the fixes of temporary indexes, script retries and the lineage marker
- Test: `tests/regressions/test_stored_index_blocks_temporary_writes.py`

## Symptom

With a limit of 64 MB and another client's open update, a job inserted 420,000 text keys into a stored table. An insert of one row into an empty temporary table with a key then failed, also after a seal, while the stored table still accepted rows.
It succeeded without the open update, and after its rollback. The test passes on 0.3.0, so this is a regression of [temporary-index-blocks-keyed-writes.md](temporary-index-blocks-keyed-writes.md).

## Cause

`admit_temporary_write` (`crates/engine/src/database/memory_limit.rs`) compares the total of all indexes with three quarters of the limit. It relies on the next seal to release the stored indexes, but a seal beside an open update runs no checkpoint in the main engine.

## Fix

The lower threshold applies only if the connection's indexed temporary tables have more than 10,000 rows in all, uncommitted ones included. Smaller ones have the threshold of stored tables.

## Cost

Above three quarters of the limit, each such write counts those rows. Not measured.
