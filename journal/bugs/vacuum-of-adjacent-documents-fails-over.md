# The vacuum causes a failover if large text values are adjacent among many short ones

- Id: new
- Section: availability
- Rank: 2
- Status: fixed
- Found by: a model that tested the fixes of writes
- Test: `tests/regressions/test_vacuum_of_adjacent_documents_fails_over.py`

## Symptom

Under a limit of 128 MiB, one transaction inserts 10,000 short values and 72 of 1 MB into a TEXT column. After a seal, another inserts 72 large and 10,000 short ones.
The term ends with "Checkpoint failed" and "failed to pin block". It does not without the short rows, or with `--vacuum-percent=0`. Release 0.3.0 fails too.

## Cause

The estimate (`crates/engine/src/writer/vacuum/large_values.rs`) assumed that all rows of a row group have its mean size. By that formula a vector has about 15 MB, but the 144 large values are within 2,048 rows.

## Fix

The mean size is now only a lower bound. The stored bytes of a merge's row groups are its upper bound. If the limit lies between the two, the engine reads the length of each live row of that merge, and sums any 2,047 adjacent ones
(`has_large_vector`). A failed read counts as a merge that is too large. The same change fixes [deleted values](deleted-documents-suspend-the-vacuum.md) and [nested columns](failing-vacuum-causes-failovers.md).

Segment statistics were the first idea. They cannot show where the large values are within a segment, which holds thousands of rows, or which of them are deleted.

## Cost

Such a merge's values are read once more, while writes are paused, up to the first vector that is too large. It needs a value of over 1/2,048 of three quarters of the memory limit, and row groups with more than those three quarters together.
No vacuum runs afterwards until that time is within `--vacuum-percent`. Not measured.
