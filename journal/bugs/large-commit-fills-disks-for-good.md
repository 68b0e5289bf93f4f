# One large `UPDATE` or keyed `INSERT` still fills the storage disks for good

- Id: new
- Section: availability
- Rank: 1
- Status: open
- Found by: a model that tested the fixes of the nodes, backups and HTTP streams
- Test: `tests/regressions/test_large_commit_fills_disks_for_good.py`
- Known issue: A large `UPDATE`, `CREATE INDEX` or insert into an indexed table can fill the storage disks. Seals and all writes, also `DROP TABLE`, then fail until you add space. Keep several times the write's size free.

## Symptom

Disks of 256 MiB hold a table of 85 MiB. An `UPDATE` of every row commits, and so does an `INSERT` of 7 million rows into a table with a primary key. The next seal never ends, and `DROP TABLE` fails with "disks are full".
A `CREATE INDEX` had not returned after 60 s. `ADD COLUMN`, `ALTER TYPE` and `DELETE` fitted, and left the database writable.

## Cause

A variant of [large-write-fills-disks-for-good](large-write-fills-disks-for-good.md). From the code: the estimate counts only writes to the database file (`crates/gateway/src/volume/mod.rs:171`), and `abort_on_low_space` acts only while a statement runs.
These statements write their bytes in the commit's WAL and in the next checkpoint, which nothing compares with the free space. The reserve is at most 2 GiB, so larger disks only need a larger statement.

## Fix

Not attempted yet. Before a commit, estimate its WAL and its checkpoint from the transaction's memory, and refuse it if they exceed the usable bytes.

## Cost

Not measured.
