# Another session's temporary table makes a commit fail with "disks are nearly full"

- Id: new
- Section: availability
- Rank: 3
- Status: fixed
- Found by: a model that tested the fixes of large commits and of the replay rules
- Test: `tests/regressions/test_temporary_table_counts_as_commit_size.py`

## Symptom

The disks have 256 MiB, and are empty. One session holds a temporary table of 200 MB. Another session's `INSERT` of 24 MB is refused, and succeeds once that table is dropped. It succeeds on 0.3.0.

## Cause

A regression of [large-commit-fills-disks-for-good](large-commit-fills-disks-for-good.md). From the code: `exceeds_space` in `crates/gateway/src/sequencer/transaction/commit_size.rs` adds the whole engine's
memory and spill space with the tag `IN_MEMORY_TABLE` to the size of the next checkpoint. That includes temporary tables, which no checkpoint writes.

## Fix

The checkpoint's part of the estimate is still the engine's total, but at most the transaction's own growth, the WAL, and the growth of the commits since the last checkpoint.

With ample space, a long statement was charged with the engine's total too. The gateway now measures the memory after each write to a temporary object. While it exceeds an eighth of the usable space, each statement is measured from its start. The test does not cover that case, which needs temporary tables of gigabytes.

## Cost

One more engine call for each statement that writes to a temporary object. Not measured.
