# One host's dashboards at 40 GB

docs/benchmarks.md has the method and the ranges. These runs used the first version of the query service, over HTTP with TLS, with readiness and selective
prefetch, and without any change to the seal's stall. The same VM's speed drifted by up to 2x within 15 minutes, so each ratio uses the floor nearest in time.

## Runs

Two clusters ran side by side, this code and 0.1.0. Each had 3 metadata nodes, 10 two-core storage nodes, an eight-core gateway and a six-core ingest host, with a retention of 2 minutes.
`bench/cluster-host generate` took 7.5 minutes for 37.3 GiB. One engine writes the file, so more hosts would not shorten that.

p99 in ms at ten refreshes a second beside two scanners, on three hosts for each mix:

| Mix | Service | `Reader` floor | Stock floor | Service without one part |
| --- | --- | --- | --- | --- |
| freight | 214, 80, 98 | 298, 146, 220 | 528, 515, 414 | No result cache: 295, 124, 208 |
| unique | 109, 146, 114 | 166, 167, 174 | 284, 352, 318 | No warm-up queries: 169, 136, 165 |
| varied | 506, 319, 289 | 212, 182, 209 | 708, 458, 669 | |

The freight and unique stock floors ran 15 minutes before the service. The `Reader` floors were then 306, 207, 219 and 106, 134, 165.

| Refreshes a second at a p99 of 250 ms | Service | Twelve `Reader`s of 0.1.0 |
| --- | --- | --- |
| freight | 238, 238, 476 | 40, 40, 40 |
| unique | 85, 143, 60 | 48, 40, 40 |
| varied | 30, 36, 36 | 34, 28 (at 277 ms), 40 |

A stock connection's p99 on the mount was 1.16, 1.11 and 0.89 times its floor, and its p50 1.07, 0.99 and 0.96. On 0.1.0 the same hosts had 0.88, 9.3 (an unexplained stall) and 1.46, and 1.10, 0.96 and 1.32.

## Roofline and causes of the misses

- **Unique.** A refresh costs the service 18 to 31 ms of CPU, so four cores give 130 to 220 a second. The search ends at about two thirds of that. A warm query is no faster than in a `Reader`, so only the tail after a seal shrinks.
- **Freight.** At ten refreshes a second a snapshot sees 100 refreshes of 120 tables, so only 40% of the queries hit. The windows' literals change with each snapshot, so the warm-up cannot compute them.
  At capacity the service takes 3.4 to 6.9 ms for each refresh, and the Python clients, the mount and the network tunnel one more core.
- **Varied.** Not profiled. Two likely causes: the service held 1.7 to 3.6 GB, which each snapshot's instance must read again through a mount with 1 GiB of memory cache, while the floor's copy is in memory; and the
  warm-up ran for 1.4 to 1.7 s on average against its limit of 1 s.
- **300,000 row groups.** The plain table's p99 was 3,970, 3,519 and 2,434 ms, and the partitioned one's 3.3, 2.2 and 0.9 ms. Snapshots were published 1.5 to 2.5 s after the checkpoint, and the table takes 3 to 5 s to open,
  so the warm-up's limit is the likely cause. Each run had one eight-core VM, with the mount and the service on four of its cores.

## Writes beside them

| 10 s seals, 5,000 upserted rows/s in batches of 500 | This code, with 21 query hosts, some overloaded | 0.1.0, without query hosts |
| --- | --- | --- |
| Upsert p99 of three runs, s | 2.6, 3.1, 2.7 | 3.8, 5.5, 3.4 |
| Append p99, ms | 21 | 24 |
| Seal to visible, p50 and maximum, s | 3.7, 5.2 | 2.5, 3.7 |
| Acknowledgment to visible, p99, s | 14.0 | 12.8 |

The two ran on different VMs and not alternately. Neither had a violation. 0.1.0 accepted no write after its restart with 2 s seals, and the cause was not examined.

## What went wrong

- The sparse floor first held only the blocks that one pass over the varied dashboards read. A join then read a hole, and DuckDB's checksum stopped the run. The copy now has all joined columns.
- A gateway whose engine could not find `libduckdb.so` halted a new database and asked for `pagelayer recover`.

target-load.md has the commands and the runs on 60 hosts.
