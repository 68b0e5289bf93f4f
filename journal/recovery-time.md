# The time from a gateway's death to the next acknowledgment

**Problem.** Writes should resume within 3 s at the median. The gap is the lease (1.5 s), the log replay, the engine's start
and the sequencer's start. With appends alone it was 2.2 s from the first run on. Two other settings were much slower.
All times on one machine are from a shared 32-core AMD EPYC VM at a load average of 50 to 170.

## The engine's WAL replay

Under the history checker's mixed load the engine took 3.2 to 9.2 s to start, against 0.15 s with appends alone. A
statement makes the WAL durable, with the applied appends in it, so the next engine must replay it. Gateway faults came
about every 9 s, so some rounds had no acknowledgment for 34 to 62 s.

The first guess was DuckDB's single-threaded replay. But DuckDB reads a WAL in 4 KiB pieces, and the volume used `direct_io`,
so each piece was a FUSE round trip between two busy processes.

| Engine start with a 70 MB WAL, 4 restarts each | Seconds |
| --- | --- |
| `direct_io` | 1.6 to 1.9; 3.1 to 3.8 when run again right after the next row |
| The page cache for read-only opens of a WAL, and 16 concurrent page fetches ahead of the engine | 0.29 to 0.36 |

The two changes were measured only together. The prefetch is meant for real networks, where one page takes 3 to 5 ms.
Writes keep `direct_io`, which atomic block writes need.

## The log replay

On separate machines the log replay took up to 3.3 s: 13 MB/s of log since the last seal came from one node that sends
115 MB/s, one 4 MiB request at a time. The reader now keeps 6 parts of about 2 MiB in flight, on all replicas in rotation,
which allows three times the bandwidth. That gain has not been measured by itself.

Parts are ranges of positions, sized from the previous reply. Only a part's first batch is read ahead, because a run of
large records after small ones would otherwise take unbounded memory. Splitting by segment was rejected on paper: a seal
interval has only one or two.

## The warm standby

On separate machines at peak load, writes resumed after 6.4 and 4.7 s: lease 1.5, log 1.3, engine 0.9 to 2.1, sequencer 0.9 to 1.3.
`bench.takeover` reproduces that on one machine with a delaying relay; the kernel had no netem. The runs below had 16 cores to
themselves and three kills each. Old (a0070a5) and new (059456d) alternated. Times are in seconds.

| | Log | Engine | Sequencer | Longest gap of each run |
| --- | --- | --- | --- | --- |
| Old | 0.76 to 0.85 | 0.24 to 0.46 | 0.80 to 0.91 | 3.65, 3.66, 3.62 |
| New | 0.03 to 0.08 | 0.13 to 0.23 | 0.25 to 0.48 | 2.36, 1.95, 2.02 |
| New, with a standby that does not follow the log | 0.71 to 0.94 | 0.10 to 0.17 | 0.24 to 0.32 | 2.95 |
| Old, cold restart under the same name (no lease wait) | 0.77 to 0.84 | 0.29 to 0.40 | 0.83 to 0.89 | 2.57 |
| New, the same | 0.81 to 0.86 | 0.15 to 0.16 | 0.26 to 0.29 | 1.64 |

An earlier run of the old code gave 4.41. The lower bound is the lease, which has 1.3 to 1.5 s left at a kill.

| Change | Gain by itself |
| --- | --- |
| The standby follows the log | 0.7 s, the transfer of about 11 s of log |
| Parallel prefetch of the start's pages at a takeover, with parallel decompression of the log | 0.2 s for the engine and 0.6 s for the sequencer, in the cold restart. The two were not separated |
| The standby caches those pages | Nothing measurable once the takeover prefetches them. It is kept for busy storage nodes and for connections that are not yet open, which the relay does not model |
| Keys are sorted as 128-bit integers, while the log is decompressed | About 0.1 s: the sequencer took 0.36 to 0.42 s in one run without it |
| The engine's code is read when the gateway starts | Not measured in a takeover. A first engine took 0.86 to 0.93 s with its 115 MB on disk, and 0.33 to 0.72 s with them in the page cache, on a saturated machine |

The wrong guess was that the page cache would be the main gain. The cost of the pages was that they were read one at a time,
and a prefetch that starts beside the engine hides them behind the process's own start.

The log is followed all the time, which reads each record once more from one replica: 13 MB/s at the target load. Fetching it only
when a renewal is late was rejected on paper: that leaves about 1.1 s, less than the transfer took on separate machines, and
does nothing for a SIGTERM. On loopback (`bench.writes appends --duration 50`, 6,388 writes, alternated), acknowledgment p99 was
27.3, 24.3 and 24.8 ms before, and 30.6, 27.6 and 23.0 ms after; p50 was 6.0 to 6.6 and 4.3 to 6.7 ms. The ranges overlap, but a
cost of 3 ms at p99 is not excluded.

A standby can copy a record that only one replica holds and that a recovery then discards. So each copy is labelled with its
segment. With that check removed, 1,200 simulation seeds still passed: the case needs a second recovery before the next seal. A
directed test builds it, and fails without the check.

The first prefetch at a takeover used the engine's read path, where a lost page ends the term. A damaged block that no start
needs would have stopped every gateway, so the prefetch now ignores failures.

## Not done

- **An engine process that is started in advance** could save at most the 0.13 to 0.17 s that a start now takes.
- **Keys that the standby keeps indexed.** The sequencer's 0.27 s is mostly keys; 2 million took 1.3 s on a saturated machine, before the
  faster sort. The standby would need a DuckDB to read them, or a second implementation of their recovery.
- **Starting the engine while the log arrives** is impossible in general: the last record may change the WAL.
- **Sealing before a SIGTERM handover** would shorten the successor's replay by about 0.2 s, and delay every shutdown.
- **Faults that come faster than a seal completes** leave a longer log each time. Six SIGTERMs 10 s apart on a saturated
  machine, where no seal finished between them, gave gaps of 0.9, 2.7, 2.8, 3.3, 3.5 and 7.3 s before these changes.
