# A seal stores other rows' STRUCT and UNION values after ADD COLUMN or DROP COLUMN

- Id: writes-2
- Section: writes
- Rank: 1
- Status: fixed
- Found by: two models: one tested the replay, and one read DuckDB's bug reports
- Test: `tests/regressions/test_seal_shifts_structs_after_add_column.py`

## Symptom

A struct column was NULL in a table's last sealed row group. Another column was added, and 10,000 rows with values were ingested. The next snapshot had 2,048 of them
with NULL fields, and the others with the fields of an earlier row. No fault was involved.

## Cause

After either ALTER, an insert extends the checkpointed row group. `StructColumnData::Scan` of DuckDB 2.0.1 returns early for a constant NULL vector without advancing the fields,
so each later vector of that row group reads earlier fields. The seal's vacuum copies rows with that scan. DuckDB's main branch has the missing `Skip`.

## Fix

Both ALTERs are checkpointed without a vacuum, after which DuckDB starts a new row group. A transaction that alters and also inserts does extend the row group at its commit.
It is alone from before that commit until its checkpoint, which rewrites the column without that scan, so nothing reads the extended row group.

## Cost

Each `ADD COLUMN` and `DROP COLUMN` takes a checkpoint, and fails with `ABORTED` beside a transaction that stays open for 5 s. No format changes.
[wal-replay.md](../wal-replay.md#what-the-added-checkpoints-cost) has the measurements.
