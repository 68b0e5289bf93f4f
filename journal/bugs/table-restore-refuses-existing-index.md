# `table restore` fails for a table with an index on a VARIANT value or a cast to JSON

- Id: new
- Section: availability
- Rank: 2
- Status: fixed
- Found by: a model that tested the fixes of the engine's guard
- Test: `tests/regressions/test_table_restore_refuses_existing_index.py`

## Symptom

A regression of the [fix of unstable index keys](index-keys-bind-differently.md). After an upgrade from 0.3.0, or an import, `table restore` reports "an index cannot use a VARIANT value", also with `--as`, and also for an index that is not UNIQUE. `CREATE UNIQUE INDEX IF NOT EXISTS` of the index that the gateway has kept is refused too. 0.3.0 runs all of these.

## Cause

crates/gateway/src/sequencer/table_copy.rs copies each index of the snapshot's table, and `check_index_keys` (crates/engine/src/guard/plan.rs) refuses its CREATE INDEX. That check also runs if IF NOT EXISTS finds the index.

## Fix

Before it creates an expression index, the restore sets a variable to the path of its rows. That path has the random name of a hidden catalog, so no client can set it. The guard then accepts the index. The variable makes the connection private to the restore, so its time zone stays UTC, and the engine keeps it open, because the index has a pointer to it. The next start treats the index as any other of its kind.

The guard also accepts `CREATE INDEX IF NOT EXISTS` if the index exists.

## Cost

Each such restore keeps one idle DuckDB connection until the engine reopens the database.

Speed was not measured.
