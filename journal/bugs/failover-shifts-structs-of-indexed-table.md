# After a failover, an indexed table's new rows have other rows' STRUCT values

- Id: writes-5
- Section: writes
- Rank: 1
- Status: fixed
- Found by: two models: one tested the replay, and one read DuckDB's bug reports
- Test: `tests/regressions/test_failover_shifts_structs_of_indexed_table.py`

## Symptom

A table had an index, and a struct column that was NULL in its last sealed row group. After a failover, 2,048 of 5,000 inserted rows had NULL fields, and the others those of an earlier row.
A statement that read them before the next seal stored them for good.

## Cause

The index is unbound during a replay, so DuckDB extends the checkpointed row group. Its scan then [shifts the fields](seal-shifts-structs-after-add-column.md).

## Fix

The [checkpoint after each replay](rollback-after-failover-zeroes-values.md) rewrites the column before any statement reads it. It does not vacuum, because a vacuum uses the same scan.

## Cost

A takeover with a WAL takes one more checkpoint. No format changes.
[wal-replay.md](../wal-replay.md#what-the-added-checkpoints-cost) has the measurements.
