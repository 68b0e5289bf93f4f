# An acknowledged update from `'1 month'` to `'30 days'` is not stored

- Id: new
- Section: writes
- Rank: 2
- Status: open
- Found by: a model that tested the gateway's commit and takeover path
- Test: `tests/regressions/test_update_to_an_equal_interval_is_lost.py`
- Known issue: As in DuckDB 2.0.1, an update of a table that a foreign key references, or a MERGE with several WHEN MATCHED, can keep an INTERVAL that equals the new one, as `'1 month'` equals `'30 days'`. Set another value first.

## Symptom

A column held `'1 month'`. An `UPDATE`, an `INSERT OR REPLACE` and a `MERGE` each set it to `'30 days'`, and were acknowledged. The gateway and the next snapshot still had `'1 month'`,
so `DATE '2027-02-01' + term` gave March 1 instead of March 3. No fault is needed, and 0.3.0 does the same. An `UPDATE` with `RETURNING` stored the value.

A differential test found it, because the gateway and an in-memory DuckDB skipped different updates.

## Cause

DuckDB skips the in-place update of a value that equals the stored one, while its vector has no other update. Intervals are equal if their lengths are, with 30 days to a month and 24 hours to a day.

[The rules for the WAL](../wal-replay.md) know this, and `updates_replay_exactly` in `crates/engine/src/replay.rs` checkpoints such an update. That keeps a replay equal to the engine, but the engine has already skipped the value.
The manual admits only the sign of a zero.

## Fix

A statement whose plan updates an `INTERVAL` in place, also inside a struct, runs with DuckDB's `debug_force_update_to_del_and_insert` (`Fault::EqualInterval` in `planner_faults.rs`). So does an update
without a plan, if its table has an `INTERVAL`. The commit is still checkpointed.

It stays open for a statement that writes to a table that a foreign key references: DuckDB refuses to delete a referenced row, so every such update would fail.
It also stays open for a `MERGE` with several `WHEN MATCHED` actions, which [would repeat rows](interval-merge-repeats-rows.md).
The skip applies only to a vector without updates, but a preceding update would need the statement's rows, and so a second evaluation.

## Cost

The updated rows move to the end of their table or partition, and all of their columns are written. Not measured.
