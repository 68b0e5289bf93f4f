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

## Not done

- **A warm standby cache.** A takeover on separate machines, with 47 GB and before the WAL change, took 6 s: 2.0 s for the log, 2.0 to 2.8 s
  for the engine (1.0 s of it serial reads of metadata blocks), and 1.2 to 2.1 s for the sequencer. A standby could
  prefetch each snapshot's metadata blocks, as mounts do. The parser would have to move out of the mount crate.
- **Sealing before a SIGTERM handover** would shorten the successor's replay by about 0.2 s, and delay every shutdown.
- **Faults that come faster than a seal completes** leave a longer log each time. Six SIGTERMs 10 s apart on a saturated
  machine, where no seal finished between them, gave gaps of 0.9, 2.7, 2.8, 3.3, 3.5 and 7.3 s before these changes.
