# An import drops a valid UNIQUE index that the gateway lacks the memory to build again

- Id: new
- Section: writes
- Rank: 3
- Status: open
- Found by: a model that tested the fixes of the engine
- Test: `tests/regressions/test_imported_index_is_dropped_for_memory.py`
- Known issue: An import of a file that was created with a storage version before 2.0 builds each index that computes a `DECIMAL` or a `TIMESTAMP` again, also a valid one, except for a `date_trunc` below a day. If that needs over three times `--engine-memory-limit`, the table of a UNIQUE index accepts only deletes. Raise the limit, and restart the gateways.

## Symptom

`import` succeeds, and each INSERT fails with "accepts only deletes". Before f7228413 the same file accepted inserts and refused duplicates. DuckDB 2.0 had written it.

## Cause

`drop_unstable_indexes` (`crates/engine/src/writer/index_repair.rs`) drops the index without a check that its keys differ.

## Fix

Fixed for a file that was created with storage version 2.0, which no older DuckDB can have written, and for a `date_trunc` to a part below a day, whose type has not changed.

The first attempt skipped every file of storage version 2.0. But DuckDB 2.0 upgrades an older file in place and keeps its keys: such a file stored a duplicate in plain DuckDB.
So the engine reads the main header's version field, which holds 999 only if the file was created with that version. It kept an older value through upgrades of files from 1.4.5, 1.5.6 and 2.0.1.

Other valid indexes of older files are still rebuilt. A file does not record which DuckDB built an index, and keeping an index whose rebuild fails would admit duplicates if its keys are old.
