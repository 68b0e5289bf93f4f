# The vacuum causes a failover if large text values are adjacent among many short ones

- Id: new
- Section: availability
- Rank: 2
- Status: open
- Found by: a model that tested the fixes of writes
- Test: `tests/regressions/test_vacuum_of_adjacent_documents_fails_over.py`
- Known issue: If adjacent text values exceed `--engine-memory-limit` together, in a table with thousands of short values, the vacuum can run out of memory and cause a failover. Set `--vacuum-percent=0`.

## Symptom

Under a limit of 128 MiB, one transaction inserts 10,000 short values and 72 of 1 MB into a TEXT column. After a seal, another inserts 72 large and 10,000 short ones.
The term ends with "Checkpoint failed" and "failed to pin block". It does not without the short rows, or with `--vacuum-percent=0`. Release 0.3.0 fails too.

## Cause

`estimate_merge` (`crates/engine/src/vacuum/large_values.rs`) assumes that all rows of a row group have its mean size. By that formula a vector has about 15 MB, but the 144 large values are within 2,048 rows.
[The estimate's list of misses](failing-vacuum-causes-failovers.md) lacks this case.

## Fix

None was tried. `pragma_storage_info` has each segment's rows and bytes, which would bound a vector more closely.

## Cost

Not measured.
