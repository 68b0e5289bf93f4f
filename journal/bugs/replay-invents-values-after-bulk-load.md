# A replay invents values after a bulk load that also sets NULLs

- Id: writes-3
- Section: writes
- Rank: 1
- Status: fixed
- Found by: a model that tested SQL on the gateway
- Test: `tests/regressions/test_replay_invents_values_after_bulk_load.py`

## Symptom

One transaction inserted 700,000 rows and set a column to NULL. A later `UPDATE` restored the first values. After a failover, or in a snapshot that was sealed beside a transaction,
614,400 rows had values that nobody wrote. With strings and an upsert of 124,000 rows, reading them could crash the engine.

## Cause

DuckDB compresses full row groups while the transaction runs. Setting NULL then changes only the validity, and the first values stay underneath. The later update finds
its value equal, and logs only the validity. The WAL has the load as plain inserts with NULLs, so a replay has nothing underneath.

## Fix

A transaction notes each table that it updates in place after it has written to it: in an earlier statement, for an earlier row of parameters, or through a trigger.
Before the commit, the engine counts that table's uncommitted rows by their row ids. With a row group or more, the commit is checkpointed.

Summing the statements' row counts was the first idea. It misses the rows that triggers insert, and would checkpoint two large plain updates. Ignoring the order would checkpoint
each large upsert and each dbt snapshot, which cannot update their own rows. A delete needs no rule: DuckDB then copies the remaining rows instead of keeping the compressed ones.

Values that a WAL of 0.3.0 lacks cannot be restored.

## Cost

Such a transaction takes a checkpoint, and fails with `ABORTED` beside a transaction that stays open for 5 s. Any other that writes to a table and then updates it pays two short queries for that table.
[wal-replay.md](../wal-replay.md#what-the-added-checkpoints-cost) has the measurements.
