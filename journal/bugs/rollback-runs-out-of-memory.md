# The rollback of a DELETE that has exhausted the memory causes a failover

- Id: new
- Section: availability
- Rank: 2
- Status: fixed
- Found by: a model that tested the gateway's commits
- Test: `tests/regressions/test_rollback_runs_out_of_memory.py`

## Symptom

Under a limit of 64 MiB, one client repeated a DELETE of half of 30 million rows. After 4 to 58 attempts the engine ended with "Failed to rollback transaction", and the statement could be refused for 10 minutes. No data was lost.

## Cause

A rollback loads the transaction's undo data, and its failure invalidates DuckDB. The engine raised the memory limit only for a second attempt (`crates/engine/src/executor/commit.rs`).

## Fix

The rollback of a write gets one more memory limit than it finds, as a commit beside a large query does. Two runs of about 370 attempts caused no failover.
Another client's growing query can still take that memory first, which is [an open bug](memory-of-one-statement-fails-others.md).

Its author saw the test fail in 5 of 5 runs without the fix. On c5710121 it passed in 7 of 7, presumably because the first failed DELETE leaves [marked rows](failed-delete-leaves-undeletable-rows.md) there, so that later ones end early.

## Cost

Each rollback of a write changes DuckDB's limit twice, which empties the allocator's caches, and other statements' large allocations wait for it for up to 1 s. Not measured.
