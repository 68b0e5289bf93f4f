# One large `UPDATE` or keyed `INSERT` still fills the storage disks for good

- Id: new
- Section: availability
- Rank: 1
- Status: fixed
- Found by: a model that tested the fixes of the nodes, backups and HTTP streams
- Test: `tests/regressions/test_large_commit_fills_disks_for_good.py`

## Symptom

Disks of 256 MiB hold a table of 85 MiB. An `UPDATE` of every row commits, and so does an `INSERT` of 7 million rows into a table with a primary key. The next seal never ends, and `DROP TABLE` fails with "disks are full".
A `CREATE INDEX` had not returned after 60 s. `ADD COLUMN`, `ALTER TYPE` and `DELETE` fitted, and left the database writable.
The new test also filled the disks with seven `CREATE TABLE AS` of 20 MB each.

## Cause

A variant of [large-write-fills-disks-for-good](large-write-fills-disks-for-good.md). That estimate counts only writes to the database file, and acts only while a statement runs.
These statements write their bytes in the commit's WAL and in the next checkpoint, which nothing compared with the free space. The reserve is at most 2 GiB, so larger disks only need a larger statement.

## Fix

`transaction/commit_size.rs` estimates the WAL and the checkpoint. A transaction of 16 MiB or more is rolled back with "disks are nearly full" if they would reach into the reserve.

- DuckDB has no size of one transaction, so the estimate is the growth of `duckdb_memory()` during its statements. The undo size alone would miss strings, which have the tag `ALLOCATOR`, and indexes.
- An update of a few rows in each row group takes little memory, but the checkpoint rewrites the whole column. `pragma_storage_info` gives those blocks.
- A statement that only deletes rows is not counted.

Not covered: many writes below 16 MiB can still use up the reserve, and so can the checkpoint after a `DELETE`, which may rewrite an index or merge row groups.

## Cost

With less than 2 GiB before the reserve, each writing statement makes at least two more engine calls. With more, a transaction is measured only if it has run for a second for each 8 GiB of usable space, or if its updates could rewrite more than that space.
The estimate is high: in DuckDB alone, an update with 73 MiB of memory, estimated at 146 MiB, wrote 45 MiB of WAL and 25 MiB of blocks. Memory is counted for the whole engine, so near the reserve a small write can be refused because a large one ran at the same time. Speed was not measured.
