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
| An `UPDATE` to -0.0 gives 0.0 | Not examined |
| A checkpoint that no process can open | DuckDB: `COMMENT` on a table whose generated column calls a macro, under another search path or with foreign keys |
| No checkpoint succeeds after a failover | DuckDB: an index calls a macro that only the creating session's search path finds |
| A sequence disappears, or its table cannot be changed | `OWNED BY` a partitioned table makes the view the owner |
| A user type can be dropped under a partitioned table | Not examined |

So two assumptions were wrong: that row changes always replay exactly, and that a checkpoint is always a safe state.

## Mistakes of the test

- `ALTER ... TYPE` also converts deleted rows that are not vacuumed yet, so whether it fails depends on the checkpoints. The generator uses only casts that cannot fail.
- A script that does not parse leaves its transaction usable, in DuckDB too. The test expected a commit after it to have no effect.
- ADBC cannot use a connection after a failed commit, and cannot encode a slice of a union.

## Order

The history checker's first job for I15 found nothing on 0.1.0 in about 100 reads. With ADBC's prepared statements, an append and an insert
took longer than the apply that they had to fit into. Over HTTP, and with a second column that slows the apply, 13 of 29 reads were wrong.

The simulation reaches the tail rewrite with filler rows that only the sequencer counts. Its first workload failed 1 of 200 seeds, and none for
row order. With more transactions that insert by SQL, and a longer rewrite, 11 of 600 failed: 9 for row order, and 2 for I15. With the fix, none of 1,500 did.
