# `nextval` around a large UPDATE stores wrong values, repeats ids or crashes the engine

- Id: writes-30
- Section: writes
- Rank: 2
- Status: fixed
- Found by: a model that tried DuckDB's reported bugs on the cluster
- Test: `tests/regressions/test_nextval_around_a_large_update.py`

## Symptom

The result varies by run: the engine crashes, or the script is acknowledged and `nextval` returns 2 after a failover although ids up to 1,001 are stored. One run also had 7 wrong values in the updated table.

## Cause

`DuckTransaction::PushSequenceUsage` of DuckDB 2.0.1 keeps a reference to the sequence's undo entry without pinning its block (DuckDB's issue 29763). After an eviction, later calls write through it into other buffers, and the WAL gets the first counter.
The first 4 KiB of undo data are a tiny buffer, which is never evicted.

## Fix

`crates/gateway/src/sequencer/transaction/sequence_undo.rs` lets no call follow an eviction.

Before a transaction's first operation that may fill the tiny buffer, the gateway creates the undo entry of each sequence that the transaction has named or that its script is expected to.
It calls `setval` with the current counter under the sequence's exclusive lock, which skips no value. If a long statement holds that lock, it calls `nextval`.
If later statements are unknown, as with autocommit off, it does the same for other sequences that no statement is using at that moment, up to 48 entries in all.

An operation that may call any other sequence runs with `max_temp_directory_size = 0` (`crates/engine/src/database/spill_limit.rs`). DuckDB then fails an allocation before it evicts an undo block.
The limit is exact only while nothing is spilled, because DuckDB reuses the holes of its files, so the operation is refused otherwise. Between operations the engine may spill: the spill directory's modification time shows that, and the next such operation is refused.
If another client's call has to spill meanwhile, the operation is interrupted and refused, so that the call's retry succeeds. A refused script is retried with that sequence expected.

One estimate remains: that seven `CREATE` or `DROP` statements without `CASCADE` or a foreign key leave space for the entries. They would have to change over 110 objects and dependencies, beside 48 sequences.

Earlier attempts:

- A comparison of DuckDB's spilled undo bytes before and after each operation. It was an estimate, and came too late for one statement that both calls the sequence and spills.
- Taking a sequence for safe if the first statement named it. A tester showed that one MERGE or UPDATE whose first call comes late still repeated ids or crashed.
- The second version took an `ALTER` for small although it can update every row, and a sequence that was replaced in the transaction for the old one.

Rejected from reading DuckDB's source: no SQL pins an undo block or enlarges the tiny buffer. Refusing every late use would break each script that creates a sequence after its first few statements.
A function that shadows `nextval` and runs on another connection would not see such a sequence.

[What remains of this](late-sequence-is-refused-beside-a-spill.md) is open.

## Cost

A transaction that changes rows or alters a table makes two more engine calls for each such sequence, including those of the defaults of an updated table, and may wait 100 ms for its lock. With unknown later statements it makes up to three more.
A late use takes two more calls, and is refused whenever the engine has spilled, whoever caused that. Another client's statement with autocommit off fails once if it has to spill during such an operation. Not measured.
