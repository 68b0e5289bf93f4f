# An index that DuckDB 1.5 adds to an exported file admits duplicates after an import

- Id: new
- Section: writes
- Rank: 3
- Status: open
- Found by: a model that tested the fixes of the engine
- Test: `tests/regressions/test_exported_file_keeps_old_index_keys.py`
- Known issue: If DuckDB 1.4 or 1.5 adds an index that computes a `DECIMAL` or a `TIMESTAMP` to an exported file, an import keeps its keys, so it can admit duplicates. Drop it, and create it again.

## Symptom

The duplicate of an imported row is stored in spite of the UNIQUE index.

## Cause

`drop_unstable_indexes` (`crates/engine/src/writer/index_repair.rs`) takes a file for imported only if it lacks the schema `__pagelayer`, which an exported file has.

## Fix

None. Two were considered, and neither was built:

- A rebuild in every file of an older storage version would also run at each failover, and [can lack memory](imported-index-is-dropped-for-memory.md) for an index that the gateway built itself. The engine is not told whether a snapshot is an import, and a file does not record which DuckDB built an index.
- A probe of the stored keys has no safe statement: a DELETE of a row with an old key invalidates the database, and another constraint can refuse an INSERT first.
