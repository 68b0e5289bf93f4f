# `nextval` around a large UPDATE stores wrong values, repeats ids or crashes the engine

- Id: writes-30
- Section: writes
- Rank: 2
- Status: open
- Found by: a model that tried DuckDB's reported bugs on the cluster
- Test: `tests/regressions/test_nextval_around_a_large_update.py`
- Known issue: An UPDATE that calls `nextval`, follows another change in its transaction and has more undo data than the engine's memory is refused, but can first crash the engine or corrupt its memory. Run such an UPDATE in its own transaction.

## Symptom

The result varies by run: the engine crashes, or the script is acknowledged and `nextval` returns 2 after a failover although ids up to 1,001 are stored. One run also had 7 wrong values in the updated table.

## Cause

`DuckTransaction::PushSequenceUsage` of DuckDB 2.0.1 keeps a reference to the sequence's undo entry without pinning its block (DuckDB's issue 29763). After an eviction, later calls write through it into other buffers, and the WAL gets the first counter.
The first 4 KiB of undo data are a tiny buffer, which is never evicted.

## Fix

Partly fixed (`crates/engine/src/executor/sequence_undo.rs`). A sequence that a transaction uses before it changes stored rows is safe. For any other, the engine compares DuckDB's spilled undo data before and after each statement or ingest that uses it,
and fails the transaction once half of the undo data that was in memory at the first use has been spilled. The reported script is refused before its second call.

Still open: one statement that both calls the sequence and spills, after an earlier change. It is refused afterwards, so it stores nothing, but DuckDB has by then written through the stale pointer, which can crash the engine or damage another cached block.
The threshold is also an estimate, because DuckDB reports one total for all transactions. Creating the entry at the transaction's start would be exact, but needs a `nextval`, which skips a value in every ordinary script, or a `setval`, which races with other sessions. The cure is DuckDB's.

## Cost

Two queries of `duckdb_memory()` for each such statement. Not measured.
