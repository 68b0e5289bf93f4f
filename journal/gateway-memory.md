# The gateway's memory

## Problem

In an hour at 48,000 rows/s the gateway's resident memory rose from 1.27 to 1.77 GB, and had not stopped. The suspects were the
idempotency keys, the page table, the page cache and the allocator.

## Measurement

An hour at 150,000 rows/s, with `mallinfo2` sampled every 61 s. The live heap swings by 0.25 GB between seals, with the
backlog, so the table gives its lowest sample.

| Minutes | Resident at the end, MB | Live heap, MB | Free in the arenas, MB |
| --- | --- | --- | --- |
| 1 | 1,188 | 797 | 507 |
| 18 | 1,940 | 850 | 1,198 |
| 36 | 1,980 | 858 | 1,237 |
| 61, idle | 2,030 | 823 | 1,318 |

Nothing leaks. Of the live heap, 537 MB is the page cache, and an hour's 460,000 keys are about 60 MB by their sizes. The growth is
glibc's: any thread allocates pages and batches, each arena keeps the most that it has ever held, and every slow checkpoint
raises some arena's peak.

## Options

| Option | Outcome |
| --- | --- |
| One arena, as in the mount | 1,054 MB instead of 1,324 after 2 minutes, but 1,444 MB after one spike of the backlog, and it stayed there. Trimming it would also block every allocation |
| `malloc_trim` every 10 s, with an arena for each thread | Kept. It locks one arena at a time. It takes 30 to 70 ms of CPU. Resident memory stayed at 0.82 to 1.27 GB for 22 minutes, against 1.94 GB at that point without it. Two clusters side by side on an overloaded machine had an acknowledgment p99 of 60 ms with it and 90 ms without |
| Also at most 16 arenas | Kept. See below |

## Large loads

The trim was not enough. After a load of 100 million rows the gateway held 5.0 to 5.9 GB, and a repeat with 60 million showed 4.7 GB
resident, 1 GB live and 6.5 GB free. `malloc_trim` does not release the top of a thread's arena, glibc raises its own trim threshold
to twice the largest buffer freed, and by default it has 8 arenas for each core. The spool's 16 MiB chunks pass through all of them. With
16 arenas the same 100-million-row scenario peaked at 2.0 GB. The long run was not repeated with this change. It had ended
after 22 minutes because another program used up the machine's process ids.
