# The query service

## Problem

After 0.1.0 a refresh on the mount took 1.0 to 1.1 times what it takes on a local file, and still had a p99 of 748 ms with stock connections and 296 ms with `Reader`.
Every process opened each snapshot, loaded its row group lists and computed what its neighbour had just computed. A Python prototype with one instance for each host had
a p99 of 69 ms at ten refreshes a second, and 49 ms with a result cache, where twelve `Reader`s had 257 ms. It served the old snapshot while it warmed the new one, which P3 forbids.

## Design

| Decision | Rejected | Why |
| --- | --- | --- |
| One engine process for each snapshot | Several snapshots attached to one instance | A view that names the catalog reads the wrong one. A process can also be killed, which frees its memory and fails only its queries |
| Warm the staged snapshot, and let its [publication wait](publication-readiness.md) | Serve the old one until the new one is warm | A client could go back in time between a mount and a service |
| Decide determinism from the names that a statement, its views and its macros reach | From the plan | DuckDB folds `now()` to a constant while binding |
| Expire all results at each quarter hour | Only with the snapshot | A cast to `TIMETZ` uses the zone's present offset |
| Warm one query of each template, and the literals that recur across snapshots | Every frequent text | A window's literals derive from one snapshot, so the first version spent its second on results that nobody asked for again |
| Warm a slow query if it recurs | Skip queries of over a second | Every run on 300,000 row groups was cold and so slow, and that table was never warmed |
| Warm at nice 19, two queries for each core | One query for four cores at the normal priority, which remains the fallback without `RLIMIT_NICE` | See below |
| Direct I/O | The kernel's cache, which remains as `--buffered-io` | See below |

## Each change by itself

`python -m bench hosts`, 10 GB under ingest, 10 s seals, ten refreshes a second beside two scanners. Four hosts ran side by side, each pinned to four cores of a 32-core machine that
compilers also used (load 45 to 140). One run each, so differences under 20% are noise. The values are p99 in ms; `*` marks 600 or 700 refreshes instead of 1,000.
Compare only within a column. [dashboard-runs.md](dashboard-runs.md) has the runs at 40 GB on separate machines.

| | Varied | Varied* | Varied* | Freight* | Unique |
| --- | --- | --- | --- | --- | --- |
| `Reader` on a local copy | 243 | 128 | 167 | 127 | 142 |
| The service | 125 | 94 | 100 | 64 | 89 |
| Without the result cache | 165 | | | | |
| Without warm-up queries | 160 | | | | 116 |
| Without the low priority | | 110 | | 80 | |
| With `--buffered-io` | | 90 | | 62 | 107 |
| Without `scheduler_process_partial` | | | 103 | | |
| With glibc's huge pages and a larger thread cache | | | 126 | | |

- **The result cache** also takes the varied p50 from 37 to 21 ms. **The warm-up** raises the hit rate from 46% to 58%, and costs 0.13 to 0.15 cores.
- **The low priority** runs 131 warm-up queries instead of 93 on the varied mix, and 349 instead of 140 on freight. Without it, eight of freight's 14 slowest refreshes fell in a snapshot's first 0.2 s; with it, three.
- **Direct I/O** gains no measurable latency or CPU time at this rate. At 40 varied refreshes a second with 256 MiB in the mount, the p99 was 201 against 264 ms and the warm-up took 1.5 against 2.1 s.
  It stays because the kernel then holds no second copy of each snapshot. The guess that it saves a third of a first read's CPU time did not show in the service's total: 1.18 against 1.21 cores.
  One cost: the mount does not read ahead a page that a stock reader has put in the kernel's cache of the same file, although a direct reader needs it.
- **`--warm-up-time 3s`** changed that run's p99 from 201 to 191 ms, which does not pay for a later publication.
- **Allocator tunables** gained nothing, also not for the open of 300,000 row groups (2.9 to 4.9 s with any).
- The read-ahead's predictor now names a block once, however many small chunks it holds. This was not timed by itself.

## Profile and roofline

**The tail is now warm queries.** The 14 slowest varied refreshes were spread evenly over a snapshot's life, and nearly all were joins, or `now()` windows on the busiest tables. In embedded DuckDB, warm, the
largest join costs 100 to 150 ms of CPU and such a window's top-N 67 ms. A `now()` window cannot be cached, and it is a third of the mix. So a refresh needs at least 25 to 40 ms on four idle cores, and about twice that beside a scan.
The engine's profile is flat: bit unpacking, FSST and the aggregate's hash table lead, none with 7%. Disabling each optimizer in turn changed nothing beyond the noise.

**Freight and unique.** A refresh is five queries in sequence. The windows' literals change with each snapshot, and at ten refreshes a second most tables are asked for once in it, so the p99 is a refresh of misses: on the busiest table,
20 to 35 ms for each of two queries, as on the floor. The service removes only the floor's first refresh after a seal and its competing processes. That is about half of the floor's p99, so a third is out of reach at this rate.

**A miss has a fixed cost.** A key lookup takes 1.0 ms of CPU in embedded DuckDB. Through the service it takes 2.4 ms in the engine and 0.8 ms in the front end. In the engine, 58% is DuckDB, 15% libc (mostly `malloc`) and 19% the kernel, mostly wake-ups.
A statement is tokenized for the guard and bound twice, once for its signature, and takes two round trips (`Classify` and `Run`). Merging those could save at most 2 ms a query, or 10 ms of a unique refresh. It was not tried.

**300,000 row groups.** The first query on the plain table takes 3.0 to 4.4 s of CPU on about one thread, a third of it in the kernel, and 1.5 GB. No other snapshot's engine can share that work. Each later query takes 120 to 210 ms of CPU, to prune the row groups.
Publication waits until 12 s after the cut, and the checkpoint takes 2.6 s of that. When the open ends in time, a repeated query has a p99 of 22 ms. When the machine was overloaded and it did not, the p99 was 1.9 to 35 s, and every snapshot was still visible within 13.1 s.
A unique query cannot reach 150 ms there, since the pruning alone takes that long.

## The varied mix at 40 GB

On separate VMs its p99 was 1.4 to 2.4 times the floor's, and 2.2 s or more when cold peers loaded the mounts. The suspects were the warm-up and direct I/O.
These runs used [the emulated hosts](dashboard-runs.md#the-final-code-on-emulated-hosts), two side by side with the same arrivals, beside two scanners each.
They are single runs of 500 to 1,200 refreshes, so "tail" is the fastest of the slowest 1%, in ms, and differences under 20% are noise.

On one machine a miss of the mount's memory cache is nearly free, because the kernel caches the disk cache and the storage nodes' files. For the second column, a temporary patch in `PageCache::prefetch`
queued all misses at 200 MB/s, about the VMs' link.

| Ten refreshes a second | Fast misses | Misses at 200 MB/s |
| --- | --- | --- |
| `Reader` on a local copy | 129, 144 | |
| `Reader` on the mount, 1 GiB | | 332 |
| The service, 1 GiB in the mount | 84 | 259 |
| With `--warm-up-time 0s` | 149 | 304 |
| With `--buffered-io` | 96 | 330 |
| With 3 GiB in the mount | | 133 |

**Neither suspect is the cause.** The warm-up gains, also behind a slow mount, and direct I/O costs nothing.

**The mount's memory cache was too small.** Each snapshot's engine starts empty, and two of them together reach 2.3 GB. With 1 GiB, of which scans take a quarter, the blocks of the rarer dashboards are misses after every seal.
Behind the slow link 18 of the 30 slowest refreshes were then 30-day aggregates, at any age of the snapshot, and the tail was near that of the first runs on VMs (289 to 506).
That this was the cause on the VMs is an inference: they were no longer available. Their first runs also had the old warm-up, and without any warm-up the ratio here is 1.1.

A default of a fifth of the host's memory, from 1 to 4 GiB, was built and not kept. A stock connection may use 80% of the memory, so one large query and the mount would exceed a 16 GiB host,
and the gain rests on one run with an artificial link. `--memory-cache-size` gives the same.

**Profile** of the host's four cores with 1 GiB and fast misses: 71% idle, 13% the engines (9.3% DuckDB, 2.7% the kernel, 1.1% libc), 9% the scanners and clients, and 7% the mount and the front end. No symbol has 1%.
Of the 25 slowest refreshes, 23 were joins and `now()` windows, which miss the result cache.

**Roofline.** At 80 unique refreshes a second the service takes 30 ms of CPU for each, and the host 35 ms, so four cores give at most 116 a second. DuckDB and its `malloc` are 68% of the busy time, and our own code is 6%.
So merging `Classify` and `Run` cannot reach a target. A fifth of the unique refreshes read the largest table, in 27 ms at best and 34 ms at the median. Beside a scan, which gets an equal share of the cores, that
should double to 54 to 68 ms. Half of the floor's best p99 is 59 ms, so the unique target is at that limit, and freight's third is below it.

Scheduling options, at 20 refreshes a second. Each row ran side by side:

| Mix | Option: tail | Compared with: tail | Outcome |
| --- | --- | --- | --- |
| Unique | `SCHED_IDLE` for the warm-up: 87 | Nice 19: 84 | No gain |
| Unique | That, and slices of 0.3 ms for the service: 96 | `SCHED_IDLE` alone: 103 | No gain |
| Unique | Three warm-up queries at once: 88 | Eight: 94 | Noise |
| Varied | Three, `SCHED_IDLE`, up to 2 s: 89 | The default: 100 | Noise. With 1 s behind the slow link, 332 against 259 |
| Unique | `SCHED_IDLE`, and nine times the CPU weight for the service: 61 | `SCHED_IDLE`, three queries: 70 | The best run, but the warm-up would get that weight against stock readers too. Not a default |

Eight of the 15 slowest unique refreshes of one run fell in a warm-up, so the guess was that the warm-up sets the tail. With three queries at once, the mean during a warm-up was 25 and 34 ms in two runs, against 42 and 31 ms with eight, and the tail stayed.

**Huge pages** for DuckDB's blocks would spare 64 page faults for each. Its jemalloc is built without `thp:always`. `block_allocator_memory` with `MADV_HUGEPAGE` on its mapping cut a cold query's faults from 23,000 to 1,250, but not its time:
this VM returns free huge pages to its host, so a first touch costs 1.4 to 2.6 s for each GiB, against 0.5 to 0.65 s with small pages.

## What went wrong

- A restarted service answered a valid token with 401 until its first cluster view arrived. It now accepts connections only after that.
- Superset failed on any table with a `UNIQUE` constraint: SQLAlchemy 1.4 parses `indkey::varchar`, which DuckDB prints as a list. The regular tests have SQLAlchemy 2 only.
  Then every chart with a time range failed, on `TO_TIMESTAMP` with a format, and SQL Lab on `pg_backend_pid()`. All three are now translated; the last gives NULL, so SQL Lab cannot stop a query. Superset 6.1.0 does not start with Flask-Caching 2.5.
