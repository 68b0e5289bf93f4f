# The checks of 0.3.1

**Problem.** The release changes commits, replay, keys and the planning of queries in hundreds of fixes, and [many of them](bugs/README.md) caused another bug. So models that wrote none of the code checked the result, and one benchmark recorded the cost.
Everything but the benchmark ran on 32 shared cores, at a load average of 30 to 220.

## The promises

A model's own checker recorded the clients' requests, and covered 171 of the 265 listed promises, some with only one or two examples. It found every violation that was planted in its records. No run failed, and none was repeated.

| Commit | Seed | Besides kills, pauses and cuts | Seconds | Faults | Acknowledged writes | Reads | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- |
| a6368aa7 | 910001 | Overlapping faults, drains, staged and bulk loads | 200 | 93 | 3,522 | 20,456 | 0 |
| a6368aa7 | 910002 | Disk faults | 200 | 28 | 6,542 | 24,545 | 0 |
| a6368aa7 | 910003 | Restores | 190 | 19 | 6,608 | 22,577 | 0 |
| a6368aa7 | 910004 | Nothing | 190 | 21 | 6,508 | 21,850 | 0 |
| 4b0756ae, the last change of the code | 910005 | Overlapping faults, staged loads | 160 | 82 | 3,117 | 18,355 | 0 |

- `verify` failed four times during faults, never for an unreadable page, and passed at each end. One failure named 428 missing copies on a node that was being drained.
- A rolling upgrade from 0.3.0, with its Python package, had no violation on 82f5ca9f (seed 81001, 19 restarts) or a6368aa7 (seed 910100, 18 restarts).
- Clusters of 0.1.0, 0.2.0 and 0.3.0 that were killed under keyed writes, and their backups, opened whole on a6368aa7 and 4b0756ae. That load had none of the changes that the changelog excludes.

## The seeds that failed on 8 cores

Both ran unchanged on a6368aa7, with `taskset` on 8 cores that other work also used.

| Seed | Faults | Longest write gap, s | Violations |
| --- | --- | --- | --- |
| 9100, `--duration 120` | 86, 84, 88 | 8.8, 10.0, 18.6 | 0, 0, 0 |
| 5010, `--fault-kind kill_children` | 51, 49, 51 | 13.7, 11.0, 7.5 | 0, 0, 0 |

## Generated programs and queries

| Check | Commit | Count | Differences |
| --- | --- | --- | --- |
| The replay checker on clusters, seeds 40000 to 40119 | c5710121 | 120 programs, 211 failovers, 370 forks | 0 |
| The same, seeds 40120 to 40359 | 82f5ca9f | 240 programs, 429 failovers, 708 forks | 0 |
| `tests.reuse.parameter_positions 70001 20000` | 82f5ca9f | 10,000 recurring queries, of which 8,595 were incremental | 0 |
| `tests.postgres.differential --common-types --seed 70001 --schemas 50` | 82f5ca9f | 5,000 queries for each of 11 drivers, of which 195 were refused | 0 |
| The request fuzzer's HTTP cases, seed 920000 | 4b0756ae | 15,463 cases | No process ended |

The goal of 3,000 replay programs is not met: 120 took up to 12 minutes on that machine.

## What the fixes cost

402c213 (0.3.0) and 56cd059c alternated three times on an otherwise idle 32-core AMD EPYC machine, with the data on disk. The databases had 240 to 690 MB, and the caches their default sizes. Times are in ms.

| `python -m bench` | Figure | Samples | 0.3.0 | 0.3.1 |
| --- | --- | --- | --- | --- |
| `freight run --duration 26 --refresh-interval 1.25 --long-lived` | Refresh p50 | 1,041 | 27, 24, 27 | 86, 24, 33 |
| | Refresh p99 | 1,041 | 104, 68, 86 | 584, 92, 105 |
| | The same on a local file | 1,041 | 56, 50, 60 | 238, 63, 65 |
| | Append p99 | 3,323 | 35, 43, 47 | **2,010, 85, 89** |
| `writes appends --duration 20 --upsert-rows-per-second 5000` | Append p99 | 2,556 | 50, 27, 33 | 37, 32, 34 |
| | Upsert p50 | 10 | 302, 100, 115 | 190, 128, 131 |
| | Slowest upsert | 10 | 2,089, 617, 746 | 1,355, 610, 1,213 |
| `faults failover kill-gateway --count 2 --interval 8 --readers 0` | Longer write gap | 2 | 1,647, 1,919, 1,791 | 1,878, 1,632, 1,732 |
| | Append p99 | 2,045 | 2,058, 2,474, 2,376 | 2,322, 2,167, 2,090 |

The first run of 0.3.1 waited 633 s for the host's processors, against 61 to 148 s in the others, and its local file was as slow.
That does not explain the other two: beside dashboards, the append p99 has doubled, and misses its target of 50 ms. The cause was not looked for.
An earlier comparison of the same kind, with 8081cfc5, gave 31, 29 and 34 ms against 37, 36 and 47, and a refresh p99 of 72, 67 and 68 ms against 106, 66 and 87. So a later change is the likely cause.

The benchmark does not cover the checks that a `Reader` makes before each statement. On a busy machine, they made its short queries take 3 to 20 times as long, and later changes doubled their CPU time again.
