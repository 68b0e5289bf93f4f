# Before storage version 2.0, a keyed table's new rows have other rows' STRUCT values

- Id: new
- Section: writes
- Rank: 1
- Status: fixed
- Found by: a model that tested the replay with generated programs
- Test: `tests/regressions/test_old_format_shifts_structs_of_keyed_table.py`

## Symptom

In a file of version 1.2 or 1.5, as an imported one can be, a keyed table had a struct column that was NULL in its last sealed row group. The gateway answered newly inserted rows
with NULL fields and other rows' fields until the next seal, and statements stored those. No ALTER and no fault was involved. It was listed without an id or a script.

## Cause

These formats cannot vacuum a table with an index, so DuckDB always extends its last row group. Its scan then [shifts the fields](seal-shifts-structs-after-add-column.md).

## Fix

In those versions, each statement or ingest that can insert into a table with a key or an index and a STRUCT or UNION column is checkpointed. That includes an update that DuckDB runs as a delete and an insert.
Such a table is not loaded through a staging table, whose steps would extend each other's row groups. Structs inside lists, arrays and maps use another scan, and need no rule.

The setting `vacuum_rebuild_indexes` makes DuckDB start a new row group. From the source, and not tried: a checkpoint that moves a row then rebuilds the whole index, in memory, and the setting is deprecated.
Checkpointing only if the last row group has a constant NULL struct would spare most commits. It was not built, because that state changes between a plan and its commit.

## Cost

Each such write takes a checkpoint, and fails with `ABORTED` beside a transaction that stays open for 5 s. A large ingest into such a table is one transaction. Version 2.0 is unaffected.
[wal-replay.md](../wal-replay.md#what-the-added-checkpoints-cost) has the measurements.
