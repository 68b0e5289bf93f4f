# `nextval` around a large UPDATE stores wrong values, repeats ids or crashes the engine

- Id: writes-30
- Section: writes
- Rank: 2
- Status: open
- Found by: a model that tried DuckDB's reported bugs on the cluster
- Test: `tests/regressions/test_nextval_around_a_large_update.py`
- Known issue: A transaction that first uses a busy sequence, or one of over 48, after an UPDATE or DELETE can be refused, or crash the engine, once changes exceed the engine's memory. Call `nextval` before the first change.

## Symptom

The result varies by run: the engine crashes, or the script is acknowledged and `nextval` returns 2 after a failover although ids up to 1,001 are stored. One run also had 7 wrong values in the updated table.

## Cause

`DuckTransaction::PushSequenceUsage` of DuckDB 2.0.1 keeps a reference to the sequence's undo entry without pinning its block (DuckDB's issue 29763). After an eviction, later calls write through it into other buffers, and the WAL gets the first counter.
The first 4 KiB of undo data are a tiny buffer, which is never evicted.

## Fix

Partly fixed (`crates/gateway/src/sequencer/transaction/sequence_undo.rs`). Before a transaction first changes a row, the gateway creates the undo entry of each sequence that the transaction has named or that its script is expected to,
so the entry lies in the tiny buffer. It calls `setval` with the current counter under the sequence's exclusive lock, which skips no value. If a long statement holds that lock, it calls `nextval`.
If later statements are unknown, as with autocommit off, it does the same for up to 48 other sequences that no statement is using at that moment.

For any other sequence, the gateway compares DuckDB's spilled undo data before and after each operation that uses it. It fails the transaction once half of the undo data that was in memory at the first use has been spilled.
A script is then retried with that sequence expected, and succeeds. With autocommit off the transaction is refused, also if another one has caused the spill: a one-row UPDATE already fills an evictable block.

Still open: that refusal, and one such operation that both calls the sequence and spills. It stores nothing, but DuckDB has by then written through the stale pointer, which can crash the engine or damage another cached block. The threshold is an estimate, because DuckDB reports one total.

The first attempt had only the comparison, and took a sequence for safe if the first statement named it. A tester showed that one MERGE or UPDATE whose first call comes late still repeated ids or crashed.

## Cost

A transaction that changes rows makes two more engine calls for each such sequence, including those of the defaults of an updated table, and may wait 100 ms for its lock. With unknown later statements it makes up to three more. Not measured.
