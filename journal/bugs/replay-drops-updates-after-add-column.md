# A replay drops updates from NULL to a string after ADD COLUMN or DROP COLUMN

- Id: writes-1
- Section: writes
- Rank: 1
- Status: fixed
- Found by: a model that tested SQL on the gateway
- Test: `tests/regressions/test_replay_drops_updates_after_add_column.py`

## Symptom

After `ADD COLUMN`, an insert and an `UPDATE` that fills 500 NULLs of an older string column, the gateway had 500 updated rows. A snapshot that was sealed
beside another transaction had none, and neither had the gateway after a failover. There was no error.

## Cause

`RowGroupCollection::AddColumn` and `RemoveColumn` build a collection in mode `APPEND_TO_EXISTING`, so the next insert extends the last checkpointed row group.
In a vector with both kinds of rows, a replay takes an update from NULL to a string for no change. `replay.rs` knew that fault, but expected an extended row group only with an index.

## Fix

Both ALTERs left the list of changes that replay exactly. Their checkpoint resets the append mode. Tracking "altered since the last checkpoint" for each table would have kept
them on the WAL, but would have left [the shifted structs](seal-shifts-structs-after-add-column.md).

A WAL that 0.3.0 wrote with these statements still replays as it did, without the update. The changelog therefore asks for a seal before the upgrade.

## Cost

Each `ADD COLUMN` and `DROP COLUMN` takes a checkpoint, and fails with `ABORTED` beside a transaction that stays open for 5 s. No format changes.
[wal-replay.md](../wal-replay.md#what-the-added-checkpoints-cost) has the measurements.
