# Final statements, and each part's gain

A panel's final statement turns merged partial rows into its result. It now stays prepared in a long-lived worker.
With the rest of the new refresh path, a panel costs 5.6 ms of CPU instead of 19.8. **That misses the target of 3 ms.**

## Problem

In 0.3.1, `panels --quick` cost 23 ms of CPU for each panel, on four cores of a busy machine. An incremental panel cost 31 ms, and made four engine calls.
DuckDB planned it three times: for the guard (1.9 ms), for the analysis (5.2 ms) and for the rewritten statement (4.6 ms). The execution took 14.4 ms, over all threads.

Keeping that statement prepared would not have helped, because DuckDB binds a statement again at each execution if it scans a catalog table.
These are microseconds of CPU on one thread, in a loop:

| Statement | Unprepared | Prepared |
| --- | --- | --- |
| A projection of 700 rows from a table function | 545 | 43 |
| The same with ORDER BY, from Arrow | 758 | 133 |
| A join to a catalog table | 1,281 | 1,283 |
| TIMESTAMPTZ minus an interval, which is also bound again | 349 | 360 |

## Options

A prototype on DuckDB's C API ran the mix's templates, without a protocol, a second process or maintenance. The figures are mean ms of CPU for each panel. Dense windows start inside a table that gets 28,000 rows a second.

| Option | Quick mix | Dense windows |
| --- | --- | --- |
| **Merge in Rust, and finish in a prepared statement** | 0.38 | 0.60 |
| The same, unprepared | 1.16 | 1.8 |
| The same, with the dimension's join in the statement | 0.92 | 1.5 |
| Merge in the prepared statement | 0.62 | 2.0 |
| Sort in Rust, by DuckDB's sort keys | 0.25 | 0.44 |
| Finish in Rust | 0.09 | 0.21 |

Finishing in Rust would save 0.3 ms, but needs a second implementation of DuckDB's expressions. A round trip to another process added 0.09 ms.

## Decision

- **The statement reads only its inputs** (`analysis/src/final_query.rs`). Its text has no time bound of a fact scan, so it recurs while a window moves, and needs no snapshot.
- **A worker keeps it prepared** (`engine/src/database/prepared_queries.rs`), by its text, settings and input types. Each prepared statement has a connection of its own, and concurrent calls prepare copies. The pool evicts the least recently used beyond an estimated quarter of the worker's memory limit.
- **Small joined tables are inputs too** (`query/src/plan/joined_tables.rs`), up to 20,000 rows and 1 MiB. The service caches their rows by the digest of their columns. With a larger table, or if only some scans have cells, the statement runs unprepared on the snapshot's engine.
- **A grouping by all keys of one scan becomes a projection,** because the merge has left one row for each key.
- **An error before the first rows makes the client's SQL run instead** (`query/src/plan/strategy.rs`).
- **The gate only spares useless analyses** (`query/src/plan/gate.rs`). If a text misses the plan cache and then scans in less than 50 ms four times in a row, the service skips its analysis for 1, 2, 4 and up to 64 queries. An analysis takes a few milliseconds, so a wrong decision costs little.

## Measurements

```sh
make build .venv/installed
taskset -c 4-7 .venv/bin/python -m bench dashboards panels --quick --rates 9.6 --duration 60
```

Old is 0.3.1 (05922e57). New is 0fa0cd49, with a temporary patch that disables one part by an environment variable.
They alternated for three rounds, without a warm-up round, on an otherwise idle virtual machine with 32 AMD EPYC cores and 128 GiB. Each cluster and its load generator shared four cores, with the data in RAM and the default memory limit.
The six new variants of a round ran at the same time on disjoint cores, which rotated between rounds. Old ran alone, so only new competed for memory bandwidth and processor caches.

CPU is that of the service and its engines during the 60 s, maintenance included, divided by the 3,169 panels. Latencies are those of whole refreshes.
Memory is the peak of their summed resident sizes, sampled every 2 s, in those 60 s and in all phases.

| Variant | Round | CPU, ms a panel | Service + engines, s | p50, ms | p90, ms | Maximum, ms | Peak, MB | Peak of all phases, MB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Old | 1 | 17.94 | 5.5 + 51.3 | 19.7 | 59.4 | 139 | 1,632 | 2,590 |
| | 2 | 19.76 | 5.9 + 56.7 | 24.7 | 74.1 | 818 | 1,732 | 2,581 |
| | 3 | 23.44 | 7.2 + 67.1 | 34.1 | 114.6 | 907 | 1,740 | 2,682 |
| **New** | 1 | 6.74 | 6.0 + 15.4 | 5.5 | 12.1 | 34 | 2,601 | 2,601 |
| | 2 | 5.63 | 5.2 + 12.7 | 5.4 | 11.1 | 32 | 2,496 | 2,496 |
| | 3 | 4.76 | 4.8 + 10.3 | 4.9 | 9.4 | 36 | 2,704 | 2,704 |
| Without the plan cache | 1 | 11.33 | 7.4 + 28.5 | 15.4 | 34.3 | 120 | 2,746 | 2,746 |
| | 2 | 10.04 | 6.3 + 25.6 | 14.7 | 31.7 | 80 | 2,708 | 2,708 |
| | 3 | 9.26 | 6.2 + 23.2 | 13.6 | 31.1 | 94 | 2,756 | 2,756 |
| Without short scans | 1 | 10.54 | 6.1 + 27.3 | 6.3 | 20.0 | 182 | 2,329 | 2,329 |
| | 2 | 7.46 | 5.3 + 18.4 | 5.6 | 17.4 | 54 | 2,625 | 2,625 |
| | 3 | 6.83 | 4.8 + 16.9 | 5.0 | 15.8 | 47 | 2,630 | 2,630 |
| Final statements unprepared | 1 | 7.19 | 6.1 + 16.6 | 7.6 | 15.1 | 49 | 2,371 | 2,371 |
| | 2 | 6.39 | 5.3 + 15.0 | 7.2 | 14.1 | 27 | 2,495 | 2,495 |
| | 3 | 5.36 | 4.9 + 12.1 | 6.7 | 13.3 | 25 | 2,466 | 2,466 |
| Grouping kept | 1 | 5.92 | 5.6 + 13.2 | 5.7 | 11.9 | 38 | 2,629 | 2,629 |
| | 2 | 5.76 | 5.1 + 13.2 | 5.5 | 10.8 | 57 | 2,625 | 2,625 |
| | 3 | 4.96 | 5.0 + 10.8 | 5.2 | 10.0 | 21 | 2,647 | 2,647 |
| Lease checked by the file's attributes | 1 | 6.56 | 6.2 + 14.6 | 5.6 | 12.8 | 52 | 2,397 | 2,397 |
| | 2 | 5.53 | 5.2 + 12.3 | 5.3 | 10.6 | 26 | 2,522 | 2,522 |
| | 3 | 5.06 | 5.1 + 11.0 | 4.9 | 9.9 | 27 | 2,772 | 2,772 |

No refresh failed or timed out. Each run checked 42 to 128 answers, and none was wrong.

### Each part's gain

A gain is the variant's figure minus new's in the same round. New's CPU varied by 2 ms between rounds. In round 1, the variant that keeps the grouping was 0.8 ms cheaper than new, so a single CPU difference below that means little.

| Part | CPU, ms a panel | p50, ms | Conclusion |
| --- | --- | --- | --- |
| [Plan cache](plan-cache.md) | 4.59, 4.41, 4.50 | 9.9, 9.4, 8.6 | The largest gain. It includes some short scans: without it, about 225 panels used one instead of 393 |
| [Short scans on slices](short-scans.md) | 3.80, 1.83, 2.07 | 0.8, 0.2, 0.1 | About 2 ms of CPU, and 6 to 8 ms of the p90 |
| Prepared final statements | 0.45, 0.76, 0.60 | 2.1, 1.9, 1.7 | A clear gain in latency. The CPU gain is near the noise, but occurs in each round |
| Omitted grouping | -0.82, 0.13, 0.20 | 0.2, 0.1, 0.3 | Within the noise |
| Lease check by the clock | -0.18, -0.10, 0.30 | 0.1, 0.0, 0.0 | Within the noise |

Native cells and the shared scan were on in every new variant, so these runs do not show their gains.

### What is worse or missed

- **CPU:** the service alone uses 1.5 to 1.9 ms a panel, about as much as before. Its engines use 3.3 to 4.9. The prototype predicted 1 ms for a request and 0.8 for maintenance. [The profile](refresh-path-profile.md) shows where the time goes at the target load.
- **Memory:** under steady load, the median peak grew from 1,732 to 2,601 MB, and the service's own from 588 to 1,296. The peak of all phases is unchanged, because old reaches its own before the steady load.
- **The first view** of a dashboard had a p50 of 744, 596 and 549 ms, against old's 412, 341 and 480. Six clusters were filling their cells at once, so these runs cannot tell how much of that is the code. The second view took 39, 31 and 26 ms, against 499, 337 and 554.
