# The differential test

The history checker missed every fault of the write path in 0.1.0, because its jobs use a few well-behaved
statements. This test generates programs from the whole write surface, and takes embedded DuckDB as the oracle.

## Design

| Question | Choice | Why |
| --- | --- | --- |
| Valid statements | The generator reads embedded DuckDB's catalog before each step | No model of the catalog. About 13% of the statements still fail, which tests errors |
| Volatile values | A column's name marks it, and snapshots are compared with what the gateway showed | Any subsequence of a program is still a program, so the shrinker needs no state |
| A failover | Embedded DuckDB closes and opens its file | It then has the state that a checkpoint gives, and replays no WAL |
| Statements that wait for a held transaction | A timer rolls it back | One thread drives both sessions, so the first version deadlocked |

## What it found

On 0.1.0, 24 of the first 32 programs showed a difference, a few of them through mistakes of the test: ALTERs that cannot be
replayed, changed volatile values, ignored time zones and calendars, and a refused timestamp that fails the next writer. Other
runs added half-committed scripts, reused keys, triggers that miss appends, and a transaction stored before an earlier append.

With the first version of the fixes for I13 to I15, 64 programs (12,492 statements, 379 failovers) took 113 s on 8 clusters of a
shared machine. They and about 450 more programs found these:

| Fault | Cause |
| --- | --- |
| An `UPDATE` from NULL to a text is lost by a WAL replay | DuckDB: `ValidityColumnData::UpdateWithBase` misses the NULLs of a DICT_FSST segment when appended rows follow it in the same vector. It needs an explicit index, or a key in a file of storage version 1.5 |
| An `UPDATE` to -0.0 gives 0.0 after a replay, and one to '30 days' gives '1 month' | DuckDB: `TemplatedGetEffectiveUpdates` skips a value that compares equal to the stored one. Updates of intervals are now checkpointed. A recovery keeps the sign of a zero (wal-replay.md). Its updates are compared with what the gateway showed, since DuckDB's own result is undefined |
| A checkpoint that no process can open | DuckDB: `COMMENT` on a table whose generated column calls a macro, under another search path or with foreign keys |
| No checkpoint succeeds after a failover | DuckDB: an index calls a macro that only the creating session's search path finds |
| A sequence disappears, or its table cannot be changed | `OWNED BY` a partitioned table makes the view the owner |
| A user type can be dropped under a partitioned table | A new partition was created from SQL in which DuckDB prints the type's definition, so it had no dependency |
| A new partition's `JSON` column has another type | A user type named `json` shadowed the built-in one. 3 of about 1,700 programs |
| A partitioned table that owns a sequence cannot be dropped | `duckdb_dependencies()` hides the ownership if a default also uses the sequence. 2 of about 1,700 programs |
| A healthy ADBC connection gets `Aborted`, in about 6% of the programs | The gateway believed the driver's transaction header 1 s after a begin or commit, but the driver can keep an outdated one. The reply now stays valid once a request has relied on it. A connection that is idle for that second can still be refused |
| After `USE ops`, `ALTER TABLE t ALTER c TYPE level` gives a partitioned table `ops.level`, and a plain one `main.level` | DuckDB finds `ops.level` only if the statement names the table's schema, as the statement for each partition did. It now keeps the writer's qualifiers |

So two assumptions were wrong: that row changes always replay exactly, and that a checkpoint is always a safe state.

## Mistakes of the test

- `ALTER ... TYPE` also converts deleted rows that are not vacuumed yet, so whether it fails depends on the checkpoints. Embedded DuckDB alone shows this. The generator uses casts that cannot fail, and one that must.
- A script that does not parse leaves its transaction usable, in DuckDB too. The test expected a commit after it to have no effect.
- ADBC cannot use a connection after a failed commit, and cannot encode a slice of a union.
- DuckDB forgets `OWNED BY` when it reopens a file: before, `DROP TABLE` also drops the sequence, and `DROP SEQUENCE ... CASCADE` the table. That is DuckDB's own behavior, and a failover has the same effect. The test reopened the reference before each crash point, even one that was not reached.
- With two keys, which of two conflicting new rows `INSERT OR IGNORE` keeps differs between one thread and two, in embedded DuckDB too. Such a table gets upserts of one row.
- `SET id = id + 187` on a unique index failed only in the reference. The row groups decide whether a new key meets an old one that also changes: in embedded DuckDB, the ids 1 and 188 fail in two row groups and pass in one. The generator now uses offsets that cannot collide, and constants that must.

## The last run

Seeds 300,000 to 300,539 ran 107,976 statements with 3,337 failovers. Five programs differ: the type lookup, and four refusals for an outdated header.
Without the header's timeout only the type lookup differs, but a client that misses a reply behind a proxy could then ingest in the wrong mode.

## Planted bugs

`scripts/plant-bugs` reverts eight fixes. The first generator missed four within two minutes, because each needs several steps in a row: a `nextval` that no commit logs,
an ingest whose path one rare type decides, a trigger on a table with unapplied appends, and an insert from a table's own partitions. With a scenario for each,
all eight are found within the first 16 seeds, in 16 to 54 s on 8 cores. The simulation finds its 14 within 500 seeds.

## Order

The history checker's first job for I15 found nothing on 0.1.0 in about 100 reads. With ADBC's prepared statements, an append and an insert
took longer than the apply that they had to fit into. Over HTTP, and with a second column that slows the apply, 13 of 29 reads were wrong.

The simulation reaches the tail rewrite with filler rows that only the sequencer counts. Its first workload failed 1 of 200 seeds, and none for
row order. With more transactions that insert by SQL, and a longer rewrite, 11 of 600 failed: 9 for row order, and 2 for I15. With the fix, none of 1,500 did.

## After the last fixes

The same seeds, with zero updates and failing type changes added, ran 108,585 statements with 3,656 failovers and 4,269 seals without a difference.
