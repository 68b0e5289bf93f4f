# `table restore` fails for a table with an index on a VARIANT value or a cast to JSON

- Id: new
- Section: availability
- Rank: 2
- Status: open
- Found by: a model that tested the fixes of the engine's guard
- Test: `tests/regressions/test_table_restore_refuses_existing_index.py`
- Known issue: `table restore` fails if the table has an index on a VARIANT value or a cast to JSON in that snapshot. Read the table through a mount of the snapshot, and load its rows instead.

## Symptom

A regression of the [fix of unstable index keys](index-keys-bind-differently.md). After an upgrade from 0.3.0, or an import, `table restore` reports "an index cannot use a VARIANT value", also with `--as`, and also for an index that is not UNIQUE. `CREATE UNIQUE INDEX IF NOT EXISTS` of the index that the gateway has kept is refused too. 0.3.0 runs all of these.

## Cause

crates/gateway/src/sequencer/table_copy.rs copies each index of the snapshot's table, and `check_index_keys` (crates/engine/src/guard/plan.rs) refuses its CREATE INDEX. That check also runs if IF NOT EXISTS finds the index.

## Fix

Not attempted yet. Restore the rows, and treat such an index as the repair at an engine's start does. Omit the check for a statement that creates nothing.

## Cost

Not measured.
