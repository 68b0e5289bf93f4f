# Checkpoints and vacuum

## Problem

With the benchmark's 120 tables, a seal took 5 to 6 s at the median and up to 12 s, and
acknowledgment-to-visible p99 was 20 to 21 s (quiet 32-core machine, three runs). The checkpoint
took nearly all of it, on less than one core.

DuckDB 2.0.1 checkpoints one table at a time, and within a table one row group is one task. After a
checkpoint, the next append starts a new row group. So each seal left a small row group in every
table, and the next checkpoint's vacuum merged them:

- It merges the groups at the end of a table whenever they double, so a row of a slow table is
  compressed up to six times. All tables start together, so they all double in the same seals.
- It also merges four groups into three. Bulk commits of "a little over one row group" leave
  alternating full and tiny groups, and that rule then rewrites all of them.

## Roofline

1.08 million rows in the 118 smaller tables, embedded DuckDB, vacuum off:

| Compression | Checkpoint, s (all on one core) | Written, MB |
| --- | --- | --- |
| Default | 1.26 to 1.28 | 74 |
| Without zstd | 1.14 to 1.38 | 74 |
| Without zstd, ALP-RD and RLE | 1.05 to 1.20 | 74 |
| Without zstd and FSST | 0.62 to 0.67 | 129 |
| None | 0.40 to 0.59 | 180 |

So 1.15 µs for each row that is not in a bulk commit is the floor, unless pages grow by 75%. Bytes on
the network are scarcer than this second, so compression stays as it is. The first guess, that trying
every compression method on small row groups was the cost, was wrong: it is a tenth.

Only a transaction that adds at least 122,880 rows to a table compresses them itself, in parallel
with other transactions and outside the checkpoint.

## Options

| Option | Result |
| --- | --- |
| DuckDB's vacuum as it is | See below |
| Vacuum off | The floor above, but 8,640 row groups a day for each table, and deleted rows stay. It is `--vacuum-percent 0` |
| Vacuum in every nth checkpoint | Not built. The setting covers all tables, so such a checkpoint rewrites 120 tails of 60,000 rows on average: about 8 s by the figure above |
| Split an append, so that a bulk commit ends exactly at a row group | Not built. A transaction that began in between would see half a batch |
| Pad small commits to 122,880 rows and delete the padding | Not built. The padding is visible between two commits, and must satisfy NOT NULL |
| **Rewrite the tail with the append that fills it, and give the vacuum a time budget** | Chosen |

The gateway counts each table's rows after its last full row group. When they and the pending appends
reach 122,880, one transaction inserts them again, deletes the originals, and adds the appends. That
is a bulk commit. The checkpoint drops fully deleted row groups even with vacuum off.

The vacuum is still needed for deletes and keyed tables. DuckDB reads `max_vacuum_tasks` when it
reaches each table, so the engine changes it from another thread during the checkpoint: on for 2% of
the time since the last checkpoint, at an offset that moves by the golden ratio.

The first version left many groups of about 115,000 rows, and deleted rows in them. DuckDB inserted the
tail in parallel, and that plan closes any row group that is 90% full. The gateway's count was then
wrong for the next rewrite. An empty serial source in the statement forces the serial plan.

Finding the tail: `max(rowid)` scans the table (0.3 to 0.5 s for 369 million rows), and
`ORDER BY rowid DESC LIMIT 1` is four times slower still. With `WHERE rowid >= x` it takes 12 ms, so
the engine searches from the previous result.

## Result

150,000 rows/s for 90 s, 16 cores of a machine that was overloaded by other work, one run each:

| | Checkpoint p50 / max, s | Pages written, bytes for each row | Pages written / file growth |
| --- | --- | --- | --- |
| DuckDB's vacuum | 4.1 / 9.6 | 114 | 2.15 |
| Tail rewrite and budget | 2.1 / 2.3 | 83 | 1.28 |

A row takes 43.5 bytes in a bulk-loaded file, so the amplification against that is 2.6 and 1.9. The last
column flatters the new policy in a short run, because the file also grows by the blocks of dropped
tails, which later checkpoints reuse. On a quiet machine acknowledgment-to-visible p99 fell from 20 to 21 s
(with dashboards) to 13.4 to 13.7 s (without), and a 5-minute run wrote 93 bytes for each row.

The slower the tables, the more the vacuum's window costs, because it merges tails that the gateway
rewrites again. An hour at 48,000 rows/s on an overloaded machine wrote 185 bytes for each row. That
run also had the 90% defect above, and the two causes were not separated.

## Calls that end at row group boundaries

Loads went to the engine in 16 MiB calls, just under one row group, so they were compressed on one
core: 2 million rows took 2 s against 0.3 s in embedded DuckDB. Calls now hold up to 160 MiB of whole
row groups, which DuckDB compresses in parallel.

## Memory

The writer keeps about 50 KB for each row group that it has written, outside `memory_limit`: 5 GB a
day at 150,000 rows/s. The engine detaches and attaches the database after 2 billion rows. Connections
and temporary tables survive that. It is rare because the next checkpoint reloads every row group
list, which takes 2.3 s at 300,000 row groups.
