# Rolling partitions

## Problem

With 300,000 row groups in one table, attach, a last-hour query and detach took 3.4 to 3.7 s and 1.6 GB from a local file, and a
checkpoint after one appended row took 4.8 to 5.6 s. A view over several tables avoids both for old rows. It has to look like
one table, and its partition count must stay low.

Unless stated, times are from a shared 32-core VM at load 50 to 190, so only those within one table are comparable.

## Rewriting statements

DuckDB serializes only `SELECT` syntax trees, and a second SQL parser would reject or misread DuckDB's dialect. So DuckDB's parser
accepts the statement, DuckDB's tokens delimit its top-level clauses, only the target's name is replaced, and DuckDB parses and
binds the result again. The bound plan says whether the statement reads its own table or is volatile.

Running a statement on each partition in turn is wrong when it reads the table, because the second run sees the first one's
changes. Such a statement [is evaluated once](bugs/partitioned-merge-evaluates-its-source-twice.md) over all partitions, and a `MERGE` runs on a staging copy of the rows that it may change.

A `DELETE` first marked every row and then dropped the empty partitions. Now it counts the matches of each old partition,
and drops one whose rows all match.

## When to roll

DDL that commits beside an older open transaction makes DuckDB refuse checkpoints, and an open `INSERT` could commit into a
partition that a `DELETE` has since dropped. A seal already pauses admission, so it rolls when no transaction is open.

## Keeping the count low

CPU time of attach, query and detach, with all partitions but the newest few skipped:

| Partitions | 1 | 8 | 16 | 32 | 64 | 128 | 256 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Median, ms | 4 | 8 | 10 | 16 | 30 | 46 | 66 |

| Option | Result (computed) |
| --- | --- |
| No limit | 370 partitions of 100 million rows at 2 TB: about 100 ms for each query |
| Double the size after every 64 partitions, copying nothing (built first, in commit "Present rolling partitions as one table") | 107 partitions at 2 TB. At 20 TB, 290, and a newest one of 32,000 row groups, which is the original problem |
| Size tiers, as in an LSM tree | Each row is copied once for each tier |
| Build a hidden merged table, then swap | Any `UPDATE` or `DELETE` discards the work, and it needs twice the space |
| **Append a partition to the one before it, in steps** | The large side is never rewritten. In a test with 100 rolls and a limit of 16, fewer rows moved than were inserted |

A step is one transaction, `INSERT` and `DELETE`, so every snapshot is right and a crash needs no recovery logic. It takes the
insert lock and not the barrier, which would stall appends. The limit was 64 at first; planning alone then took 31 of
the 80 ms of a refresh's CPU time, so it is 32.

## Checkpoints of untouched tables

Wrong guess: that a cold partition costs a checkpoint nothing. DuckDB schedules one task for each row group before it finds
the table unchanged, and a profile showed 30% of the time in thread wake-ups. Three checkpoints each, with 300,000
untouched row groups:

| Threads | 1 | 2 | 4 | 16 |
| --- | --- | --- | --- | --- |
| Seconds | 1.2 to 1.3 | 1.1 to 1.3 | 1.1 to 1.3 | 2.0 to 3.1 |

So the engine lowers its thread count to 4 for the checkpoints of a database with 128 MiB of metadata. DuckDB joins all
its threads to change the count, so this is skipped while any other call runs. The rest is linear in the row groups, and only a
change to DuckDB removes it. One checkpoint with the vacuum on took 3.6 s against 1.2 to 1.6 s, because it found the emulated
row groups worth merging; the benchmark turns it off, since full-size ones are not.

The first checkpoint of a term also loads every row group list, while statements wait: after a failover the first statement
returned after 9.3 s. With the lists loaded before the first seal it took 1.8 s, on a quieter machine. The first version ran `count(*)` on the view, which
read 2,338 blocks and kept 1.3 GB; on each stored table it reads 391 and keeps 0.4 GB.

## End to end

| Run | Refresh p50 / p99 | Mean checkpoint | Seal to visible |
| --- | --- | --- | --- |
| 64 partitions, 16 checkpoint threads, no preload | 115 / 218 ms | 2.9 s | 3.1 to 7.4 s |
| 32 partitions, 4 threads, preload | 43 / 60 ms | 0.7 s | 1.2 to 1.7 s |

The first run shared its cores with other work: acknowledgments, which neither change touches, were also three times slower in it. So the
tables above, not this one, say what each change gains.

The plain table in the same two conditions: checkpoints of 4.9 and 3.3 s, seals up to 14.7 and 12.2 s apart, and seal to visible 6.7 to
10.0 and 3.9 to 5.9 s.

With a roll at each seal and a limit of 4 partitions, merges moved 7.2 million rows in 100 s, beside 12 million ingested. On cores
shared at load 230 they moved only 3.3 million in 70 s and fell behind, the refresh's median was 93 ms, and one snapshot took 5.4 s.

## Row group size

Eight times larger row groups only halved the metadata of 18 million rows, and made an
append with its checkpoint three times slower (0.28 s to 0.83 s). So the size stays. The file was 529 MB with the default size
and 331 MB with both larger ones; the cause was not investigated.

## Surprises

- `POSITIONAL JOIN` on a `UNION ALL` gives a different result on each run, in plain DuckDB too. A test blamed the merge for it.
- A mount served the plain table's 600 MB of metadata in 123,000 requests of 4 KiB, which made one refresh take 84 s. The cause was
  the mount's read-ahead setting, not the table.
