# Another session's temporary table makes a commit fail with "disks are nearly full"

- Id: new
- Section: availability
- Rank: 3
- Status: open
- Found by: a model that tested the fixes of large commits and of the replay rules
- Test: `tests/regressions/test_temporary_table_counts_as_commit_size.py`
- Known issue: While temporary tables on the gateway are larger than the storage disks' usable space, writes of 16 MiB or more fail with "disks are nearly full", although they fit. Drop the temporary tables, or add space.

## Symptom

The disks have 256 MiB, and are empty. One session holds a temporary table of 200 MB. Another session's `INSERT` of 24 MB is refused, and succeeds once that table is dropped. It succeeds on 0.3.0.

## Cause

A regression of [large-commit-fills-disks-for-good](large-commit-fills-disks-for-good.md). From the code: `exceeds_space` in `crates/gateway/src/sequencer/transaction/commit_size.rs` adds the whole engine's
memory and spill space with the tag `IN_MEMORY_TABLE` to the size of the next checkpoint. That includes temporary tables, which no checkpoint writes.

## Fix

Not attempted yet. Suggested: replace the engine's total with the sum of the estimates of the commits since the last checkpoint.

## Cost

Not measured.
