# An import drops a valid UNIQUE index that the gateway lacks the memory to build again

- Id: new
- Section: writes
- Rank: 3
- Status: open
- Found by: a model that tested the fixes of the engine
- Test: `tests/regressions/test_imported_index_is_dropped_for_memory.py`
- Known issue: An import builds each index that computes a `DECIMAL` or a `TIMESTAMP` again, also a valid one. If that needs over three times `--engine-memory-limit`, the table of a UNIQUE index accepts only deletes. Raise the limit, and restart the gateways.

## Symptom

`import` succeeds, and each INSERT fails with "accepts only deletes". Before f7228413 the same file accepted inserts and refused duplicates. DuckDB 2.0 had written it.

## Cause

`drop_unstable_indexes` (`crates/engine/src/index_repair.rs`) drops the index without a check that its keys differ.

## Fix

None yet.
