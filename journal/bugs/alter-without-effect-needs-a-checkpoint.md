# ADD COLUMN IF NOT EXISTS of an existing column fails beside an open transaction

- Id: new
- Section: availability
- Rank: 3
- Status: fixed
- Found by: a model that tested the fixes of the WAL's replay
- Test: `tests/regressions/test_alter_without_effect_needs_a_checkpoint.py`

## Symptom

Beside a transaction on another table, `ADD COLUMN IF NOT EXISTS` of an existing column failed after 5 s with "this change needs a checkpoint". So did `DROP COLUMN IF EXISTS` of a missing column,
and `ALTER TABLE IF EXISTS` of a missing table. Jobs run such statements each time that they start. All three succeed on 0.3.0, so this is a regression.

The test's first version used `pagelayer sql`, and passed: that command retries, and the other transaction was rolled back as idle after 30 s.

## Cause

[Both ALTERs left the list](replay-drops-updates-after-add-column.md) of changes that replay exactly. `replays_exactly` in crates/engine/src/writer/replay.rs exempts a `CREATE` or `DROP` that changes nothing, but no such `ALTER`.

## Fix

`has_no_effect` lists an `ADD COLUMN IF NOT EXISTS` whose column exists, a `DROP COLUMN IF EXISTS` whose column does not, and an `ALTER TABLE IF EXISTS` of a missing table.
The gateway plans a statement again inside its transaction unless the catalog is unchanged, so an earlier or a concurrent statement cannot give it an effect without a checkpoint.

As on 0.3.0, any `ALTER` of a table with dependencies or stored expressions keeps its checkpoint.

## Cost

One scan of `duckdb_columns()` for each such plan. Not measured.
