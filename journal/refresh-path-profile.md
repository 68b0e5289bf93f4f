# Where the time goes on the new refresh path

## The question

On one machine, a warm panel no longer needs an engine of its snapshot. That says nothing about the target load's p99, which also has a round trip to an owner, the pages of each seal,
the leader's promise of `latest`, and scanners on the same cores. So one run at full size must answer: **which stage do the slowest refreshes wait in, and how many bytes does a host receive for each seal?**

## Method

The target load ran three times on one cluster, scripted by `bench/cluster-schedule`, each time from empty services: the views and the fill, then 180 timed seconds. It had 3 metadata nodes and 24 storage nodes with two cores,
2 gateways with eight, and 60 query hosts with four, of which 40 served `panels`. The least round trip was 2 ms. The gateways ran a build from before long statements moved to a second engine.

**The runs are not alternated repeats.** Each had another build of the hosts, the database grew throughout, and 0.3.1's figures come from an earlier cluster.

| Run | Hosts' build | dbt | Refreshes | p50 | p90 | p99 | Slowest | Checked answers, all right |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0.3.1 | | Yes | 23,040 | 75 ms | 210 ms | 518 ms | | |
| 1 | 5300bbc2 | No: it failed to start, by a mistake in the setup | 17,280 | 23 ms | 75 ms | 437 ms | 14 s | 268 |
| 2 | 1be709e0, with [fewer owners](#what-failed) | Yes | 17,280 | 42 ms | 140 ms | 9,420 ms | 55 s | 295 |
| 3 | b440be6c | Yes | 17,280 | **45 ms** | **119 ms** | **451 ms** | 12 s | 226 |

Run 3 is the result: it has the whole load and the code that was kept. The targets are 12 ms at the median and a p99 of 50 ms, so **both are missed, and the p99 has hardly moved**.
In runs 1 and 3, no refresh was refused, and all 21,070 answers of `freight` were right too.

## The table of run 3

Shares are percentages of the panel hosts' CPU time: computing, sending, waiting for the disk, withheld by the hypervisor, and idle. The limits are [those of an earlier profile](time-profile.md), since the load and the hardware are the same.
That of a refresh is one round trip to an owner, and the scan of one row group.

| Phase | Half | 90% | Last, or p99 | Limit | Shares | Why the last were last |
| --- | --- | --- | --- | --- | --- | --- |
| Cold start: first views | 59 s | 79 s | 84 s | | | The slowest view took 76 s, because one host runs each fill. None was refused |
| Cold start: filled | 69 s | 102 s | 173 s | 4 s | 38 / 9 / 1 / 7 / 44 | Not traced. The hosts received 367 GB. In run 1 they took 63, 96 and 145 s, and 153 GB |
| Refresh | 45 ms | 119 ms | 451 ms | 6 ms | 26 / 8 / 3 / 6 / 57 | Fills and edge scans, below. A thread waited for a core 22% of the time |
| The same, 1 to 4 s after a seal's commit | 50 ms | 149 ms | 691 ms | | | |
| The same, from 4 s on | 41 ms | 105 ms | 290 ms | | | |
| Append | 21 ms | 40 ms | 72 ms | 4 ms | Gateway 29 / 8 / 0 / 1 / 63 | Not traced. Run 1 had 15, 23 and 37 ms |
| Upsert | 1.1 s | 2.4 s | 3.9 s at most | 4 ms | The same | Not traced |
| Checkpoint | 1.6 s | 2.8 s | 2.9 s at most | 0.44 s | The same | Serial: 1.9 runnable threads on 8 cores |
| Seal to visible | 2.9 s | 4.1 s | 4.2 s at most | 0.7 s | | Acknowledgment to visible has a p99 of 13.7 s |

The hosts were not yet steady: the p99 of each 30 s was 814, 627, 478, 300, 231 and 247 ms. Run 1 fell in the same way, from 1,328 to 190 ms.

The stage metrics give the mean time in ms of the requests in each class. A forwarded request counts twice: at its first service, as `forward`, and at its owner.

| Request's time | Count | `forward` | `plan` | `analysis` | `cells` | `final` | `scan` |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Below 3 ms | 62,636 | 0.2 | 0.2 | | 0.1 | 0.4 | 0.1 |
| 3 to 30 ms | 96,929 | 7.6 | 1.1 | 0.7 | 0.2 | 1.3 | 0.4 |
| 30 to 300 ms | 42,573 | 47 | 6.5 | 7.6 | 3.3 | 1.5 | 0.8 |
| 0.3 to 3 s | 938 | 302 | 8.0 | 107 | 217 | 8.9 | 7.1 |
| Above | 30 | 2,273 | 12 | 294 | 2,376 | 9.6 | 98 |

## What stands in the way

The new parts do their jobs: a final statement takes 1.3 ms, and 47,009 of 51,000 requests for cells found their interior already merged. The time has moved to what surrounds them.

1. **The median is the hop to the owner.** 96,228 requests were forwarded, and waited 32 ms on average. All other stages of all requests add up to 18 ms for each, so at least 14 ms is outside the owner's stages: transport, and threads that wait for cores.
   The round trip explains 2 ms. This needs a trace of one hop. The alternative is to answer where the request arrives, from cells that owners push.
2. **The tail is fills that a client waits for.** 1,989 requests waited for a fill and 378 for an edge scan, which is 4.6% of the requests for cells. The services copied partial results 3,146 times, so owners still moved long after the cold start.
   They scanned 14.5 billion rows, where the jobs had appended 18 million. The likely cause is that owners follow the measured load, that a fill counts as load, and that a new owner then fills.
3. **The snapshot's engine is still used:** 26,299 times, with 10,992 misses of the plan cache. Each of the 40 services describes and analyses a text by itself, and a dashboard reaches each of them rarely. An owner should send the description with its reply.
4. **Clocks.** The VMs' clocks differed by up to 31 ms, and an owner delays a query that reads `now()` until its clock has reached the first service's. Sending the time with the request would remove that wait.
5. **Bytes.** Without scanners, at 2,400 refreshes a second, a host received about 85 MB for each seal, replies included. The target is 20, and 0.3.1 had 100. Tail row groups are scanned whole after each seal, by every owner of their table.

**Why run 3's median is twice run 1's was not isolated.** The VMs explain little: `freight`'s local baseline rose from 51 to 54 ms. The plan cache missed twice as often, which fits dbt's changes of the catalog, because they change the digest in its key.
The larger database and a regression in the commits between the builds are the other candidates.

On one machine, with `panels --quick` at 9.6 refreshes a second on four cores, the same code has a p50 of 4.3 ms and a p90 of 9.6 ms. The service and its engines use 4.4 ms of CPU time for each panel, maintenance included (target 3; 0.3.1 used 23),
and 2.7 GB at the peak (0.3.1: about 1.8). That profile is flat: copying, allocation, and the coding and merging of keys.

## Capacity

After run 1, all 60 hosts served `panels` without scanners, for 26 s at each rate. All 251 checked answers were right. The target is 6,000 refreshes a second at a p99 of 100 ms. 0.3.0 sustained 600, at 884 ms.

| Refreshes a second | p50 | p99 | |
| --- | --- | --- | --- |
| 600 | 26 ms | 279 ms | |
| 1,200 | 26 ms | 167 ms | |
| 2,400 | 28 ms | 278 ms | The hosts were 59% idle |
| 4,200 | | 11 s | 3,738 a second completed, and 1,829 were unfinished. Requests fell back to services without their cells, which then filled |

## What failed

- **Fewer owners (run 2).** To stop owners from moving, 1be709e0 left the wait for a fill out of a table's load, and kept quick panels on their first owner. Each table then had two owners, and the p99 rose twentyfold.
  Edge scans read 46.6 billion rows, counted for each template, with 271 hedges and 1,325 fallbacks. The largest table's edges probably exceeded its two owners' memory, so they were evicted and scanned again; that was inferred, not measured.
  b440be6c reverts it. Owners must be chosen by memory as well as by time.
- **Wrong guess:** that the fixed cost of a panel and the engine's start after each seal made the p99. They made the median on one host. On 40 hosts, each dashboard is too rare on each service for a local cache to stay warm.
- Run 1 found two bugs that the tests on one machine had missed. A time bound could get the cast of a view's constant, which could give a wrong answer (fixed in 198d85c8). A slice that was removed during a scan ended its worker, 15 times (24d03abe).
