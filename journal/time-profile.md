# Where the time goes at the target load

One run of 85ab03af at full size, to choose any later speed work from. Nothing was tuned after it. **No phase is within twice its limit, except direct reads from a mount.**

## The table

For a phase, the times are those at which half, 90% and all of its machines had finished. For a request, they are the median, the p90 and the p99.
The shares are percent of the named machines' core time: **computing / sending / disk / stolen by the hypervisor / idle**. The cold start's cover the time up to its 90% mark, and the others the whole period.

| Phase or request | Half | 90% | Last, or p99 | Limit | Shares | What it waited for, and why the last were last |
| --- | --- | --- | --- | --- | --- | --- |
| Cold start of 40 hosts: first view of 600 dashboards | 63 s | 84 s | 95 s | | | 11 of the views were refused |
| Second view | 102 s | 117 s | 121 s | | | |
| Partial results filled | 119 s | 139 s | 155 s | 15 s (a) | Hosts 52 / 12 / 0 / 10 / 27 | Busy: in 53% of the time a thread waited for a core. **More work:** the last four hosts' engines used 192 to 242 s of CPU, and the median host's 184 s. Stolen time explains less (correlation 0.41, against 0.60) |
| Long-window refresh, 46,080 times | 94 ms | 298 ms | 1,032 ms | 6 ms (b) | Hosts 33 / 9 / 4 / 9 / 44 | **The snapshot switch:** 80% of the slowest 1% began in the 3 s after a commit, which are 30% of the time. **Slow machines:** three hosts with 28 to 35% stolen had 29% of them |
| The same, in the 3 s after a commit | 143 ms | | 1,632 ms | 6 ms | Hosts 46 / 12 / 3 / 10 / 29 | A new engine opens, and the mount prefetches. In 45% of this time a thread waited for a core, against 25% later |
| Short-window refresh on a `Reader`, 11,520 times | 68 ms | 169 ms | 396 ms | 50 ms (c) | Hosts 31 / 6 / 3 / 7 / 54 | The first refresh of each snapshot: 98 ms, against 35 ms for a warm one |
| The same on a new stock connection | 138 ms | 279 ms | 641 ms | 112 ms (c) | The same hosts | Most of the time is DuckDB's own |
| Append, 40,507 times | 23 ms | 51 ms | 136 ms | 4 ms (d) | Gateway 26 / 8 / 0 / 10 / 56; storage 8 / 16 / 1 / 16 / 59 | The gateway held an ingest for 16 ms on average, and a storage node's log commit took 2.4 ms. The rest and the tail were not traced |
| Upsert, 960 times | 1.2 s | 11.4 s | 18.2 s at most | Not counted | The same gateway | Checkpoints, and then its job's own queue. All above 7 s fell into two minutes, presumably beside the dbt build that took 118 s |
| Seal to visible, 47 times | 3.9 s | 5.0 s | 6.8 s at most | 0.7 s (e) | | The next three rows |
| Its checkpoint, on one gateway | 2.5 s | 3.4 s | 4.3 s at most | 0.44 s (e) | Gateway 20 / 9 / 0 / 12 / 59 | **Mostly serial:** 1.6 engine threads were runnable, on eight cores. The upload had ended by then |
| Prefetch on 60 mounts, median seal | 1.1 s | 1.5 s | 2.6 s | 0.22 s (e) | As in the 3 s after a commit | **Slow machines:** one of those three hosts was last in 44 of 47 seals |
| Opening the snapshot on 40 services, median seal | 0.5 s | 0.9 s | 2.0 s | Not counted | The same | The same three, in 42 seals. 43 of 48 publications did not wait for the hosts beyond their timeout of 1 s |
| 1,200 long-window refreshes a second on 60 hosts | 180 ms | 874 ms | 2.9 s | 13,600 a second (f) | Hosts 61 / 11 / 0 / 8 / 20 | Cores: 6.6 queries were queued on the mean host. 1,194 a second completed, and 31 refreshes were refused |
| 1,800 a second | 3.3 s | 10.3 s | 15 s or more | The same | Hosts 69 / 14 / 0 / 9 / 9 | **Wasted work:** the hosts ran 6,400 queries a second, against 6,700 before, but only 793 refreshes a second had all their panels |

No answer was wrong: 734 sampled long-window answers, 56,186 short-window answers and scans, 64 snapshots and 4 dbt builds were checked. No read failed in the 480 s at the target load, and every other failure was a refusal for overload.

## The limits

They use the best figures that were measured on these VMs. On three pairs of hosts, a round trip took 1.2 to 3.6 ms, a TCP stream carried 92 to 309 MB/s, and a synced write of 64 KiB took 0.4 to 0.7 ms.
On one core of six hosts, DuckDB grouped a local table by minute in 36 to 64 ns a row, answered a trivial query in 0.5 ms or more, and wrote and checkpointed 1.5 million rows (68 MB) in 1.6 to 2.4 s.

- (a) The fills scanned 65 billion rows: 36 ns each, on 160 cores. The hosts received 358 GB, several times the database's size.
- (b) One round trip to a query's owner, 0.5 ms, and one row group of 122,880 rows for the new rows and the window's edge. A refresh's panels can run at once. The row group is an assumption, not a measurement.
- (c) The median of the same refresh on a warm local file, in the same process.
- (d) Two round trips, one sync, and three transfers of the mean batch of 105 KB.
- (e) Ten seconds of rows are 68 MB. Two copies to storage take 0.44 s, during which eight cores can encode them, and one copy to a host takes 0.22 s. A seal really uploaded 236 MB, because it rewrites the tails of tables.
- (f) 240 cores, and 3.6 uncached queries of 4.9 ms for each refresh, as in (b).

## What stands in the way

1. **Each snapshot starts a new engine on every host.** Without the first 3 s, the p99 is 647 ms instead of 1,032. All but 7 of 1,920 warm-ups ran into their timeout.
2. **A query costs too much even when warm.** In the later seconds, the half of the hosts with the least stolen time still had a median of 73 ms and a p99 of 578 ms, while half of all core time was idle. No engine was profiled, so this is the next measurement.
3. **The checkpoint uses under two of eight cores,** and is 63% of the time from a seal to its visibility.
4. **Overload refuses single queries, not whole refreshes,** so a third of the throughput is lost beyond the peak.

The p99s are worse than [those of 0.3.0](target-load-0.3.0.md): 1,032 against 660 ms for long windows, 136 against 71 ms for these appends, and the slow upserts above. These VMs lost twice as much time to other guests (0.38 against 0.18 cores of a host),
the disk caches began empty, and each figure is one run. So this does not show whether the bug fixes cost any of it.

## Method

The cluster and the load are those of [the target load](../docs/benchmarks.md#the-target-load), on 104 VMs with 346 cores. The database grew to 48 GB, and the mounts served 5.2 GB/s. Every mount and service started empty.

```sh
python -m bench profile record HOST.gz --duration 1060 --metrics-uri URI &         # on every host
RATES="4 10 20 30" bench/cluster-schedule ROLE views:5:240 warm-up:270:90 target:380:480 capacity:905:144
python -m bench profile report FILES --start-time START --end-time END             # for each role and period
```

The sampler reads the kernel's counters and the metrics about once a second, and took 1% of the core time. The VMs' network runs through processes on their own cores, so *sending* is the time of those processes and of software interrupts.
*Disk* is the kernel's I/O wait, which also counts some waits for a mount; no role's disks were busy for over 6% of the time. Waits for a core are the kernel's CPU pressure. The times by seal come from the gateway's log and the increases of the hosts' summaries.

What went wrong:

- The sampler looked for engine threads in three kernel functions that wait for pages, and found almost none. The list was probably wrong for direct I/O, so **waits for pages inside a query were not measured.** It now counts every function.
- It counted an exiting engine's CPU time twice, under a shortened name. The figures above leave that name out, and the sampler is corrected.
- The fill counts as ended once a host has had nothing pending for 3 s. Work became pending again later, until at least 254 s, and the 90 s of load that followed had a p99 of 3.5 s.
