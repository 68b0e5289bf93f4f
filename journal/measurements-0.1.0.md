# The measurements of 0.1.0

These are the full run records behind the figures of 0.1.0 in docs/benchmarks.md, with the worse and the disturbed runs. They describe that
release, in which `--kernel-cache recycled` was the default.

## The freight benchmark

### Load

| Part | Default |
| --- | --- |
| Ingest | 120 jobs, one table each, with Zipf-distributed rates that add up to 150,000 rows/s. A row has 13 columns and 140 bytes in Arrow. A job sends a batch with an idempotency key every second, or at 5,000 rows |
| Initial data | 60 s of each job's rows, 200 carriers, and 200,000 shipments with a primary key |
| Readers | 50 processes (2 for each core on a smaller machine) on 3 mounts. Each refreshes every 2.5 s with 4 DuckDB threads |
| Recent refresh, 95% | Connect; count a Zipf-chosen table; aggregate its last 60 s; join those rows with the carriers; look up one event and one shipment; close |
| Scan refresh, 5% | Connect; group all rows of the four largest tables, 39% of the data; close |

Writers and readers are open-loop: latency counts from the scheduled start. A p99 is reported only
from 1,000 samples or more.

### Reported figures

| Name | Meaning |
| --- | --- |
| `floor` | The same refresh, by the same process half an interval later, on a private copy in memory. The copy follows every snapshot, so both read the same data and attach as often. `warm` and `first_after_seal` are compared with the floor's refreshes of the same kind |
| `first_after_seal` | A reader's first refresh on each new snapshot |
| `warm` | Its other refreshes. `all` is both |
| `steady_refresh` | Recent refreshes after the first 70 s, when their windows have left the initial data. The floor has that data from the start; a mount fetches it on first use |
| `cold_host` | The first refresh on a mount that has just started with an empty cache, every 7 s |
| `acknowledgment` | From a batch's scheduled time to its acknowledgment |
| `seal_to_visible`, `acknowledgment_to_visible` | Until `latest` shows it on every reader mount, polled every 20 ms |
| `processes` | Each server's mean core use, and its peak resident memory in each fifth of the run |

The snapshot checks and the floor's copy read a mount of their own, so they warm no reader's cache.

### Checks

Every row is a function of the seed, so NumPy computes the expected answers without a database.

- Every answer is right for the row counts that the refresh saw, and these equal its snapshot's.
- Every snapshot holds whole batches, all those acknowledged before its `sealed_at`, and no batch
  that was sent after a missing one had been acknowledged.
- Sums over every column match for the rows that each snapshot adds, and at the end for all rows.
- `latest` never goes back, and shows each snapshot within 15 s of its `sealed_at`.

### Peers

Both get the same rows, rate, readers and cores, and their answers are checked in the same way.
Neither replicates its data.

| Peer | Set-up |
| --- | --- |
| `duckdb-server` | One DuckDB 2.0.1 behind Arrow Flight. One thread commits all waiting batches together; `checkpoint_threshold` is 256 MB. Queries run in the server, on all cores |
| `ducklake` | DuckLake on DuckDB 2.0.0 with a PostgreSQL catalog (needs the Debian package `postgresql`) and local Parquet files. One writer commits every 200 ms and merges small files every 10 s. Jobs send every 5 s, because the writer cannot commit 120 files a second. `shipments` has no key |

### A running cluster, from many hosts

`bench/start-role` starts one role on a host, from the files that `pagelayer init` wrote. Pass the same workload options
to `setup` and to each `host`. A later run continues on the tables of an earlier one.

```sh
export PAGELAYER_TOKEN=WRITER_TOKEN
python -m bench.freight setup --flight-uri URI && pagelayer seal

# On each host. Hosts below --writer-hosts share the jobs; pass --config on one host.
python -m bench.freight host --host-index 0 --writer-hosts 2 --start-time UNIX_TIME \
    --flight-uri URI --flight-uri STANDBY_URI --mount /mnt/pagelayer --readers 13 \
    --config administrator.toml --output host-0.json.gz

python -m bench.freight merge host-*.json.gz
```

| Option | Effect |
| --- | --- |
| `--ca-file` | Trusts the cluster's certificate authority, for `grpc+tls://` |
| `setup --generate` | Computes the history inside the gateway. `--history-seconds 6200` gives 930 million rows and 39 GB |
| `--observer-mount` | The floor's copy and the snapshot checks read this mount, and so do not warm the first `--mount` |
| `--sparse-floor` | For a host that cannot hold the database. The floor is a sparse copy of one snapshot with the blocks that recent refreshes read. It gets a new path at each seal, so DuckDB reopens it as often as the mount's file. `--no-floor` skips the copy |
| `--scanners N` | N more sessions check every column of a million consecutive rows, at a random position in the history. `--pinned-scanners` of them keep their first snapshot |
| `--label`, `--metrics-uri` | Records the host's CPU time, and its pagelayer process's memory and counters |
| `--server-uri` | Drives `python -m bench.freight.peers.server DIRECTORY --uri URI` instead of pagelayer |
| `merge --clock-error` | Seconds by which two hosts' clocks may differ. The checks of order and completeness allow for it |
| `--ducklake-catalog`, `--s3-endpoint` | That server was started with `--ducklake CATALOG s3://BUCKET/ ENDPOINT`, and readers attach its DuckLake. Needs DuckDB 2.0.0 with the three extensions, and `AWS_ACCESS_KEY_ID` and `AWS_SECRET_ACCESS_KEY` |

## Reads on one machine

The section above describes the load, the *floor* (the same
refresh on a warm local copy) and the peers. Times are in ms, and every answer is checked.

Unless a section says otherwise, the hardware is an otherwise idle 32-core AMD EPYC VM, and the data is in tmpfs. 120 jobs write
150,000 rows/s, the database is 1 to 2 GB, and each mount has 1 GiB of memory cache. A cell with three numbers has runs 1, 2 and 3.
Bold figures miss their target.

### Refresh

#### A new connection for each refresh

`python -m bench.freight run --duration 90`, alternated with the commit tagged `baseline` on all 32 cores of an otherwise idle VM,
with the data on its disk. 50 readers make 1,800 refreshes in each run. The VM's host was busy at times, so only the second runs compare like with like.
In its first run, `baseline` took 17.9 s to show a snapshot and reported one violation. The floor of `baseline` skips some snapshots.

| | `baseline` | Now | Target |
| --- | --- | --- | --- |
| Refresh p50 | 177, 74, 83 | 88, 75, 77 | |
| Refresh p99 | 1,079, 145, 254 | 141, 115, 124 | |
| Floor p99 | 877, 124, 181 | 128, 118, 119 | |
| Refresh p50 / floor | 1.10, 1.07, 1.04 | 1.07, 1.06, 1.06 | 1.10 |
| Refresh p99 / floor | 1.23, 1.17, 1.41 | 1.10, 0.97, 1.04 | 1.25 |
| Warm refresh p99 (1,374 to 1,447 samples) | 1,079, 126, 189 | 142, 119, 125 | |
| First refresh after a seal, p50 (353 to 426 samples) | 192, 74, 82 | 86, 73, 77 | |
| Refresh with an empty cache, p50 (13 or 14 samples) | 377, 135, 148 | 176, 133, 147 | |
| Acknowledgment p99 | 574, 27, 61 | 20, 18, 19 | 25 |
| Acknowledgment to visible, p99, s | 27.8, 18.9, 21.5 | 12.7, 12.4, 12.5 | 13 |
| Storage used at the end, GB | 5.3, 5.7, 5.7 | 3.5, 3.5, 3.5 | |
| Database file, GB | 1.14, 1.15, 1.17 | 1.24, 1.24, 1.24 | |
| Time that the VM's cores waited for its host, s | 736, 4, 81 | 69, 4, 2 | |

#### Long-lived readers

`python -m bench.freight run --duration 115 --refresh-interval 2 --long-lived --peer ducklake --peer duckdb-server`, with 50 readers.
The mounts start empty, and have the working set once the dashboards' windows have left the initial data, after 70 s.

| Recent-window refresh | Working set cached (1,057 samples) | Whole run (2,706 samples) | Target, cached |
| --- | --- | --- | --- |
| p50 | 32, 26, 21 | 32, 23, 21 | |
| p99 | 90, 69, 58 | 98, 60, 57 | |
| Floor p99 | 75, 73, 53 | 71, 62, 52 | |
| p50 / floor | 1.05, 1.04, 1.01 | 1.13, 1.10, 1.07 | 1.10 |
| p99 / floor | 1.20, 0.94, 1.08 | 1.39, 0.97, 1.09 | 1.25 |
| Warm, p50 / floor | 1.03, 1.04, 1.01 | | |
| First after a seal, p50 / floor (about 230 samples) | **1.27, 1.12**, 1.10 | | 1.10 |
| Empty cache, p50 (17 or 18 samples) | | 273, 174, 154 | |

An attach makes ten requests to the mount, which add 2.3 ms to a first refresh of 35 ms on an idle host, and more under load.
[floor.md](floor.md) has the profile.

#### All readers switching at once

`python -m bench.freight run --readers 100 --synchronize --refresh-interval 13 --scan-fraction 0`. All 100 readers refresh as soon as
`latest` changes, so they queue for the 32 cores, on the floor too. Each figure is the first refresh after a seal.

| | New connections, `--duration 115` | `--long-lived --duration 180`, after 70 s | The same, whole run | Target, cached |
| --- | --- | --- | --- | --- |
| Samples | 1,100 | 1,100 | 1,700 | |
| p50 | 340, 326, 318 | 140, 142, 143 | 142, 140, 141 | |
| p99 | 460, 445, 434 | 229, 202, 210 | 224, 200, 206 | |
| p50 / floor | 1.04, 0.99, 1.02 | 1.05, 1.08, 1.05 | 1.08, 1.11, 1.11 | 1.10 |
| p99 / floor | 1.04, 1.03, 0.99 | 1.13, 1.05, 1.04 | 1.13, 1.06, 1.01 | 1.25 |

#### Against the peers

The long-lived figures are from the runs above. The others are from `python -m bench.freight run --duration 140 --readers 32
--refresh-interval 4 --peer ducklake`, on 18 cores, while the other 14 ran the [small hosts](#small-hosts). DuckLake keeps up with these
8 new connections a second; on 16 cores it did not with 16.

| | Recent p50 | Recent p99 | p99 / pagelayer's (target 3) | Full scan p50 |
| --- | --- | --- | --- | --- |
| New connections: 1,046 recent refreshes, 74 scans | | | | |
| Floor | 78, 77, 73 | 165, 129, 109 | | 118, 113, 107 |
| pagelayer | 83, 80, 76 | 178, 128, 115 | | 133, 120, 122 |
| DuckLake | 603, 623, 551 | 2,086, 2,053, 1,728 | 11.7, 16.1, 15.0 | 714, 724, 650 |
| Long-lived: 2,706 recent refreshes, 170 scans | | | | |
| Floor | 29, 21, 20 | 71, 62, 52 | | 66, 49, 46 |
| pagelayer | 32, 23, 21 | 98, 60, 57 | | 69, 50, 47 |
| DuckLake | 158, 150, 160 | 271, 262, 245 | **2.8**, 4.3, 4.3 | 167, 160, 167 |
| One DuckDB server | 34, 40, 149 | 10,053, 2,488, 12,914 | | 32, 35, 147 |

After the first 70 s, DuckLake's long-lived p99 was 3.4, 4.2 and 4.2 times pagelayer's. The DuckDB server uses all cores for each scan
and has no failover. It stalled for seconds at a time, and took only 125,000, 125,000 and 54,000 rows/s. In run 3 the VM's host was
busy, and the benchmark reported 120 violations for the server.

```mermaid
xychart-beta
    title "Recent-window refresh p99, median of three runs"
    x-axis ["Floor, long-lived", "pagelayer, long-lived", "DuckLake, long-lived", "Floor, new", "pagelayer, new", "DuckLake, new"]
    y-axis "ms" 0 --> 2100
    bar [62, 60, 262, 129, 128, 2053]
```

#### With a failed storage node or a large scan

`python -m bench.reads.disturbances --duration 34 --readers 30 --repetitions 1`. The phases run in this order, with 1,020 recent-window
refreshes on new connections each, on one mount without a disk cache. No read failed. In run 3 the VM's host was overloaded: the
VM's cores waited 2,310 s for it, against 63 and 38 s.

| Phase | p50 | p99 | p99 ratio (target 1.5) |
| --- | --- | --- | --- |
| Undisturbed | 100, 74, 83 | 171, 104, 502 | |
| One of three storage nodes killed | 88, 76, 90 | 155, 104, 446 | 0.91, 1.00, 0.89 |
| Paused | 90, 78, 391 | 165, 123, 1,022 | 0.96, 1.18, **2.04** |
| Slowed: stopped 90% of the time | 81, 91, 431 | 121, 216, 1,358 | 0.71, **2.07, 2.71** |
| Scans of 10 GB from a local file | 93, 103, 669 | 177, 191, 1,890 | |
| Cold scans of 10 GB through the mount, against the row above | 124, 100, 378 | 194, 213, 1,329 | 1.09, 1.11, 0.70 |

In each phase with a bold ratio, only 2 or 3 reads missed the mount's cache. `--floor` is a control for the VM's own drift. Three repetitions of
`--floor --duration 51 --readers 20 --archive-gigabytes 0.01 --phases none paused slowed`, on 16 cores of a shared VM, 1,020 refreshes each:

| p99 | Undisturbed | Paused | Slowed |
| --- | --- | --- | --- |
| pagelayer | 159, 195, 232 | 189, 174, 227 | 168, 347, 156 |
| Floor | 169, 199, 232 | 192, 171, 230 | 154, 326, 146 |
| pagelayer / undisturbed | | 1.19, 0.89, 0.98 | 1.06, **1.78**, 0.67 |
| pagelayer / floor | 0.94, 0.98, 1.00 | 0.99, 1.01, 0.99 | 1.09, 1.06, 1.07 |

In the bold phase the floor, which reads no storage node, rose 1.64 times too.

#### Small hosts

`python -m bench.reads.kernel_cache --duration 320`: a mount and its readers share one or two cores, with 5 refreshes a second for each
core, on new connections. A twentieth of them are full scans. The table has the others, 1,509 for each core.

| Cores | `--kernel-cache` | p50 | p99 | First after a seal, p50 | Long-lived p50 / p99 |
| --- | --- | --- | --- | --- | --- |
| 1 | `recycled` (default) | 101, 97, 88 | 765, 765, 421 | 114, 99, 92 | 27 / 136 |
| 1 | `per-snapshot` | 106, 99, 91 | 732, 928, 480 | 134, 115, 106 | 29 / 113 |
| 1 | `off` (`direct_io`) | 102, 95, 91 | 493, 642, 374 | 100, 95, 92 | 29 / 103 |
| 2 | `recycled` (default) | 98, 94, 86 | 367, 428, 322 | 96, 90, 88 | 25 / 76 |
| 2 | `per-snapshot` | 103, 98, 89 | 447, 466, 396 | 114, 122, 111 | 27 / 96 |
| 2 | `off` (`direct_io`) | 111, 105, 94 | 520, 626, 379 | 115, 105, 94 | 28 / 85 |

Use `--kernel-cache off` on a host with one core. The last column is one run of `--long-lived --duration 215`, on 16 cores of a shared VM.

### Scans

`python -m bench.reads.scans`, as root, without ingest, on 16 cores of a shared 32-core AMD EPYC VM at a load average of 100. The
mount and DuckDB share the host's cores. Storage is behind TLS, a 3 ms delay and a rate limit. Three runs each.

| Cached scan of 1 GB, all columns, 8 cores (`--rows 24000000 --cached`) | Time | Ratio to the floor |
| --- | --- | --- |
| Default | 631 to 671 | 0.97 to 1.05 |
| `--kernel-cache off` | 745 to 798 | 1.15 to 1.26 |

| Cold scan of four columns, 150 MB (`--rows 12000000`) | Without read-ahead | With | Share of the link |
| --- | --- | --- | --- |
| 1 core, 110 MB/s | 3,955 to 4,408 | 1,817 to 2,018 | 71 to 79% |
| 2 cores, 250 MB/s | 2,428 to 2,540 | 985 to 1,302 | 49 to 64% |

These scans are short and include the connect. On small hosts the limit is CPU: the mount needs about 5 ms for each MB.
"Separate machines" has cold scans on separate machines.

### New pages and many mounts

`python -m bench.reads.herd`: all mounts on one shared 32-core AMD EPYC VM, 160 MiB of cache each, and one dashboard on every mount
after each seal. Each cell has three runs of one to three seals. Storage reads include index chunks and old pages; the target is 8.

| Mounts | Strategy | Cores | Storage reads for each new page | Storage MB for each seal |
| --- | --- | --- | --- | --- |
| 60 | No prefetch | 16 | 3.3, 3.4, 3.4 | 218, 215, 217 |
| 60 | Prefetch from storage | 16 | 63, 57, 62 | 5,406, 6,050, 5,661 |
| 60 | Peers (default) | 16 | 3.6, 3.7, 3.8 | 321, 338, 322 |
| 60 | Peers, 2 paused and 2 killed | 16 | 3.5, 3.6, 3.3 | 304, 286, 278 |
| 300 | No prefetch | 16 | 10.5, 12.2, 8.9 | 608, 808, 615 |
| 300 | Prefetch from storage | 32 | 226, 240, 215 | 26,895, 27,259, 25,273 |
| 300 | Peers (default) | 32 | 6.1, 4.7, 5.0 | 483, 833, 819 |
| 300 | Peers, 10 paused and 10 killed | 32 | 5.8, 5.3, 4.1 | 490, 436, 601 |

```mermaid
xychart-beta
    title "Storage reads for each new page, 300 mounts, median run"
    x-axis ["No prefetch", "From storage", "Peers"]
    y-axis "Reads" 0 --> 240
    bar [10.5, 226, 5.0]
```

With peers at 300 mounts, the trees' roots make 3.8 to 4.5 of these reads, other reads of old pages 0.4 to 1.6, and index chunks,
hedges and failed peers under 0.1. The machine is overloaded then, so refresh times are omitted. Three of those six runs sampled a
single seal of 740 to 870 pages, not the usual 460. Prefetch from storage never caught up at 300 mounts.
On 32 cores, set `TOKIO_WORKER_THREADS=4`, as all but the first of these runs did: otherwise 300 mounts start about 25,000 threads.

A host is ready 0.23 s after a seal of 120 MB is staged, within the default `publication_delay` of 0.5 s. That is the mean of one run with
`--mounts 6 --strategies peers --link-rate 250 --memory-cache-size 768MiB --kernel-cache recycled`, on 16 cores.

#### Failed peers

`python -m bench.reads.failed_peers`, as root, on 16 cores: 4 of 24 mounts read 1,116 new pages without prefetch, just after the
fault of their busiest peer. Three runs; docs/guide/reading.md states the bounds.

| Fault | Read p99 | Maximum | Reads of 100 ms or more |
| --- | --- | --- | --- |
| None | 5, 4, 6 | 104, 39, 64 | 1, 0, 0 |
| Killed | 15, 18, 14 | 38, 93, 22 | 0, 0, 0 |
| Paused | 104, 103, 105 | 109, 109, 115 | 25, 19, 37 |
| Sends 0.5 MB/s | 103, 104, 103 | 112, 119, 106 | 15, 24, 19 |
| All 20 other mounts paused | 506, 506, 505 | 519, 515, 510 | 64, 78, 63 |

### Memory

With `--memory-cache-size 1GiB` (1,074 MB, so a limit of 1,235 MB with 15%):

| Load | Peak resident memory, MB |
| --- | --- |
| Dashboards | 1,108, 1,106, 1,107 |
| Dashboards and 20 to 30 GB of cold scans | 1,126, 1,124, 1,126 |
| Dashboards, `baseline` | 1,234 to 1,491 |

With 512MiB (537 MB), dashboards and 33 GB of cold scans reached 580 MB in one run. The budget covers the index cache, which fills only on very large databases: see "Page count".

## Separate machines

These figures come from the freight benchmark on AMD EPYC VMs with 4 GiB
for each core, TLS, and a round trip of 2 ms. The VMs' network runs through tunnels that use their own cores, and their
speeds differ by up to a factor of 2. Each row is one run, times are in ms, and every answer is checked.
[separate-machines.md](separate-machines.md) names the commits and the bottlenecks.

| Role | Hosts | Cores each |
| --- | --- | --- |
| Metadata | 3 | 2 |
| Storage | 36, of which the fault run destroyed 1 | 2 |
| Gateway, `--engine-memory-limit 4GiB` | 2 | 8 |
| Query | 60 | 4 |
| Ingest jobs; upserts and backfill; snapshot checks | 1 each | 8; 4; 4 |

```sh
pagelayer init --retention 2m ...
bench/start-role mount ... --memory-cache-size 1GB --disk-cache-size 2GB /mnt/pagelayer
python -m bench.freight setup --generate --history-seconds 6200 ...
python -m bench.freight host --history-seconds 6200 --readers 12 --long-lived --refresh-interval 5 --sparse-floor \
    --scan-fraction 0 --scanners 2 --pinned-scanners 1 --scanner-interval 1.9 ...
python -m bench.writes beside --upsert-rows-per-second 5000 --backfill-rows-per-second 10000 ...
python -m bench.freight merge --clock-error 0.05 ...
```

### The target load

120 jobs write 150,000 rows/s to a database that grows from 39 to 48 GB. Each query host has 14 sessions: 12 dashboards
and 2 scanners, one of which holds its first snapshot. That makes 840 sessions. The dashboards read about 650 MB of each snapshot.
The 3 GB limit does not cover the kernel's page cache. Bold figures miss their target.

| | 2 minutes, from empty caches | 15 minutes | With faults, 4.5 minutes | Target |
| --- | --- | --- | --- | --- |
| Scans by DuckDB, GB/s | 3.20 | 3.28 | 3.27 | 3 |
| Served by storage nodes, GB/s | 3.66 | 3.56 | | Half of the scans |
| Refresh p50 / p99 | 73 / 345 | 76 / 339 | 75 / **518** | With faults, p99 508 |
| Floor p50 / p99 | 65 / 304 | 63 / 285 | 64 / 307 | |
| Refresh p99 / floor | 1.13 | 1.19 | 1.69 | 1.25 without faults |
| Warm refresh p50 / p99 | 55 / 344 | 47 / 278 | 50 / 336 | |
| First after a seal, p50 / p99 | 87 / 346 | 102 / 367 | 104 / 606 | |
| Acknowledgment p50 / p99 | 16 / 49 | 15 / 42 | 16 / 4,869 | p99 50 without faults |
| Seal to visible on every host, p50 / maximum | 2,848 / 3,353 | 3,017 / 4,903 | 3,516 / 6,184 | p99 5,000 without faults |
| Checked answers; violations | 42,138; 0 | 316,041; 0 | 93,232; 0 | |

Most of the time from a seal to its visibility is DuckDB's checkpoint, on one core. The gateway and its engine levelled off at 6.8 GB,
and a storage node at 91 MB. With the same sessions on one host, a mount with a budget of 1,000 MB reached 1,124 MB in two minutes.

### Stock connections beside `Reader`

The same 104 VMs with default settings, except a 2 GB disk cache. Half of the hosts opened a stock connection for each refresh, and half
used `pagelayer.Reader`. One run of 4 minutes each; times in ms.

| | Steady | With gateway and storage power loss, a gateway pause and the metadata leader cut off |
| --- | --- | --- |
| Stock connection, p50 / p99 (floor p99) | 155 / 748 (742) | 153 / 550 (489) |
| `Reader`, p50 / p99 (floor p99) | 65 / 296 (279) | 69 / 451 (352) |
| Append acknowledgment, p50 / p99 | 31 / 99 | 20 / 2,674; gaps of 2.9 and 3.4 s |
| Upsert of 10,000 rows, p50 / p90 / maximum | 503 / 4,091 / 6,116 | 922 / 8,646 / 18,650 |
| Seal to visible, p50 / maximum; acknowledgment to visible, p99 | | 3,800 / 6,600; 22,300 |

### Faults

| Fault, in the third run above | Effect |
| --- | --- |
| Power loss of the active gateway during a seal; a gateway paused for 12 s | No acknowledgment for **6.4** and 4.7 s, against a target of 5. That run's standby cached nothing |
| Storage node destroyed; metadata leader cut off for 18 s; a storage disk at 5 MiB/s for 30 s | No write gap of a second, no read error |
| Query host cut off for 68 s | On that host, which the table above omits, `latest` timed out and open files failed with `ESTALE`. No wrong answer |

The warm standby was measured on a smaller cluster only: 6 storage nodes, 3 query hosts that scan 520 MB/s, 6 to 12 GB of data,
and the same gateways and ingest. No run had a wrong answer.

| Fault | Fault to an active gateway, s | No acknowledgment for, s |
| --- | --- | --- |
| Power loss, three times, beside the upserts and the backfill | 1.9 to 2.1 | 2.0 to 2.2 |
| Paused for 12 s, beside the same | 1.9 | 3.4 |
| Paused just before a seal commits, four times | 1.7 to 1.9 | 3.2 to 3.4 |
| The same with a standby that cached nothing, alternated | 3.1 to 5.1 | 3.3 to 5.1 |

The lease takes 1.5 s of that. A job that is connected to a silent gateway waits for its ingest timeout of 3 s. A statement has no such
timeout by default, and one upsert took 19 s.

On a cluster with 6 storage nodes at 150,000 rows/s, power was cut to all gateways, all storage nodes, all metadata nodes
and all mounts in turn, and twice to everything at once. Unsynced writes were dropped. All 29 snapshots held every write
acknowledged before them, and `pagelayer verify` passed.

#### A slow gateway

12 storage nodes, 150,000 rows/s offered, no standby. No snapshot was wrong, and none was older than 15 s when it appeared.

| Fault | Rows/s meanwhile | Longest time between snapshots | Longest seal to visible |
| --- | --- | --- | --- |
| The gateway's link at 300 Mbit/s for 50 s, which allows about 75,000 rows/s | About 80,000 | 25 s | 12.2 s |
| The gateway and its engine on half a core for 60 s | About 100,000 | 85 s | 4.5 s |

### Limits

| Cold scans, `--readers 0 --scanners 3 --scanner-interval 0 --scanner-rows 4000000`, 45 s | Total | Each storage node |
| --- | --- | --- |
| Served by 35 storage nodes | 10.0 GB/s | 285 MB/s |
| `iperf3` from 34 storage nodes to the query hosts | 10.4 GB/s | 306 MB/s |

| Refreshes a second, 40 s | System | p50 | p99 | Ingest, 150,000 rows/s offered |
| --- | --- | --- | --- | --- |
| 354 | pagelayer, 59 query hosts with 3 GB of memory cache | 40 | 180 | |
| 708 | | 31 | 182 | |
| 1,416 | | 29 | 344 | |
| 2,360 | | 30 | 828 | |
| 50 | One DuckDB server, 8 cores, 45 million rows | 56 | 121 | Acknowledgment p99 2,409 |
| 100 | | 135 | 405 | Falls to 72,000 rows/s |
| 200 | | Falls behind | | |
| 54 | DuckLake, 60 query hosts, 45 million rows | 323 | 1,288 | Falls to about 50,000 rows/s |
| 360 | | 14,833 | Falls behind | Falls to 8,000 rows/s |

At a p99 below 405 ms, pagelayer serves 14 times the server's refreshes, on 30 times its cores. DuckLake had PostgreSQL and its
batching writer on the two gateway hosts, and its files in SeaweedFS, with three copies on the storage hosts and an S3 server on
each client host. That set-up was not tuned or profiled. All readers are long-lived.

| Ingest, `--rows-per-second`, `--max-batch-rows` | Storage nodes | Rows/s | Acknowledgment p50 / p99 | Longest seal to visible |
| --- | --- | --- | --- | --- |
| 600,000, 20,000; two runs of 70 s | 35 | 600,000 | 25 / 149; 23 / 152 | 5,779; 6,492 |
| 600,000, 20,000; 80 s | 12 | 599,000 | 32 / 334 | 5,700 |
| 600,000, 5,000; 80 s | 12 | 542,000 | The largest job falls behind | 10,401 |
| 1,200,000, 40,000; 80 s | 12 | 695,000 | Writers wait | 8,985 |
| The same with `--zstd-log` | 12 | 678,000 | Writers wait | 8,939 |

A job waits for each acknowledgment, so the largest one needs larger batches. The gateway's limit is the seal: nothing is applied
during DuckDB's checkpoint, which runs on one core. The link is at about 60% on average, so compressing the log gains nothing,
and chain replication was not built.

| One cold scan of 1,315 MB on an 8-core host, 6 storage nodes (`python -m bench.cold_scan`), MB/s | Run 1 | 2 | 3 |
| --- | --- | --- | --- |
| `iperf3` from the same nodes | 437 | 417 | 420 |
| DuckDB | 327 | 365 | 340 |
| DuckDB, `--disk-cache-size 0` | 371 | 379 | 383 |

### Hundreds of hosts

One-core query hosts with 1 GB of memory cache joined the cluster above. Every host has one dashboard, which refreshes as
soon as `latest` changes (`--readers 1 --long-lived --synchronize --refresh-interval 10`), under 150,000 rows/s.

| 70 s each | 60 four-core hosts, restarted | 560 hosts, from empty caches | 560 hosts, warm | Target |
| --- | --- | --- | --- | --- |
| Seal to visible on every host, maximum | 4,606 | 5,041 | 3,405 | 15,000 |
| First to last host showing a snapshot, p50 / maximum | 112 / 157 | 492 / **2,982** | 402 / 521 | 1,000 |
| Storage reads, old pages included, for each new page | 6.2 | **16.6** | 10.7 | Twice those of 60 hosts |
| Of these, by the roots of the peer trees | 3.0 | 4.2 | 3.5 | |
| Metadata leader, cores | 0.10 | 0.22 | 0.19 | 0.5 |
| Refresh p50 / p99 | 151 / | 1,962 / 7,714 | 935 / 2,570 | |
| Acknowledgment p50 / p99 | 18 / 52 | 13 / 36 | 12 / 42 | |

24 hosts started too late for the second column. The reads beyond the roots' are demand reads and read-ahead, which grow with the
number of different dashboards. A one-core host needs 1.4 s of its link to receive a seal's 150 MB, and relays as much,
so its first refresh probably competes with the prefetch. Raise `publication_delay` for such hosts.

The largest run had 997 nodes, 955 of them query hosts, with a `publication_delay` of 2 s. Every host showed each snapshot within
7.4 s, and the metadata leader used 0.20 cores. Its mounts shared only new pages, and it has not been repeated:
[separate-machines.md](separate-machines.md) has its storage reads.

## Writes

The benchmarks use the freight workload without dashboards, and check every row of
every snapshot. Latency counts from the scheduled start, in the Python ADBC client.

Each row is one run on some cores of a shared 32-core AMD EPYC VM, whose other cores were busy: at a load
average of 10 to 20 for the rows marked quiet, and 21 to 126 for the others. The data is on tmpfs unless stated, so there is no disk `fsync` and no network.
"Reads on one machine" has the write figures of the whole workload on an idle machine.

| Scenario | `python -m bench.writes appends` |
| --- | --- |
| Steady: 120 jobs, 150,000 rows/s, 5 minutes | |
| Mixed: the same for 10 minutes, beside four other writers | `--duration 600 --upsert-rows-per-second 10000 --backfill-rows-per-second 20000 --load-rows 100000000 --load-delay 150 --create-table-as-seconds 300` |
| 1 s seals: one table, 150,000 rows/s, 5 minutes | `--jobs 1 --up-arg=--seal-interval=1s` |
| Hot: 8 tables, 1,500,000 rows/s, 5 minutes | `--jobs 8 --rows-per-second 1500000 --max-batch-rows 20000` |

Each also had `--retention=20s`, `--disk-cache-size=0` and `--engine-memory-limit=3GiB`. Bold figures
miss their target.

| Scenario | Cores | Acknowledgment p50 / p99, ms | Longest seal interval, s | Acknowledgment-to-visible p99, s | Log + page bytes for each row |
| --- | --- | --- | --- | --- | --- |
| Target | | p99: steady 25, mixed 50 | 12 | 13; 1 s seals 3 | |
| Steady, quiet | 16 | 5 / 14 | 10.7 | 12.5 | 87 + 92 |
| Steady | 10 | 8 / **31** | 11.0 | **13.5** | 87 + 92 |
| Mixed | 16 | 5 / 17 | 10.7 | **13.3** | |
| Mixed, load average 100 | 16 | 5 / 26 | 11.0 | **13.4** | |
| Mixed for 4 minutes, all replicas on one disk of 230 MB/s | 16 | 7 / 45 | 11.0 | 12.9 | |
| 1 s seals | 6 | 12 / 39 | 1.6 | 2.0 | 85 + 72 |
| Hot | 16 | 21 / 174 | 10.9 | 12.0 | 85 + 47 |

- **Freshness** is the 10 s interval plus the work after the cut: the last appends (0.2 s at the
  median when quiet), the checkpoint, which handles the 120 tables in turn (1.6 s; 2.2 s on busy cores), and the publication delay
  (0.5 s). The target leaves 2.3 s for the checkpoint.
- **Mixed.** In the first run the backfill streamed for 607 s, the `CREATE TABLE AS` took 331 s, and the load of 100
  million rows 81 s (114 s in the second). The longest checkpoint took 2.9 s, and a seal waited up to 0.6 s
  for a step or a transaction. Upserts of 10,000 rows took 162 ms at the median and up to 5.6 s. In all three runs every
  write succeeded at its first attempt, and no snapshot carried a WAL.
- **Mixed, on the disk,** had `--duration 240 --load-delay 20 --create-table-as-seconds 100`. The load took 119 s.
- **Hot.** The cluster sustained the offered rate, with 1.7 cores for the gateway and 3.6 for DuckDB.
  One DuckDB server with group commit (`--peer`, the same cores) averaged 504,000 rows/s over the
  5 minutes, a ratio of 3.0. It was stopped before its backlog drained, so its rows were not checked.
- **Write amplification.** A row takes 42 bytes in a bulk-loaded file, so pages are written 2.2 times
  in the steady run and 1.1 times in the hot one. All bytes are for one of three replicas.

### Upserts

Through a staging table, from one client, against embedded DuckDB on a local file. Three runs of
`upserts --duration 45 --upsert-batch-rows N` on 6 cores. The target is 0.7, and the
[journal](upserts.md) has the profile.

| Rows in a batch | Gateway, rows/s | Embedded, rows/s | Ratio |
| --- | --- | --- | --- |
| 10,000 | 72,000 to 93,000 | 104,000 to 128,000 | **0.696**, 0.83, 0.73 |
| 100,000 | 410,000 to 470,000 | 524,000 to 615,000 | 0.75, 0.78, 0.77 |

### An hour of ingest

One run of `appends --duration 3600 --scan-directory DIR` at 150,000 rows/s, with four storage nodes,
two of them on a disk. Its 540 million rows took 24.2 GB, against 22.7 GB in one transaction. The
scans read every column on 16 cores. The target is 1.2.

| Seconds, median (range) of five | Ingested | One transaction | Ratio |
| --- | --- | --- | --- |
| All tables | 15.5 (13.7 to 24.4) | 13.0 (12.3 to 18.4) | 1.197 |
| The 60 smallest tables | 2.3 (2.2 to 2.5) | 2.2 (2.1 to 2.3) | 1.05 |

| Resident memory | GB | Bound |
| --- | --- | --- |
| DuckDB with `--engine-memory-limit 1GiB`, peak in the first and the last fifth of the hour | 1.64, 1.81 | It grows by 0.4 bytes for each row, until `--engine-reopen-rows` |
| Gateway, live heap at the start and the end of the hour | 0.80, 0.82 | The page cache, the backlog and the spools |
| Gateway, 22 minutes at the same rate, sampled each minute | 0.82 to 1.27 | It returns free memory every 10 s, which the build of the hour did not |
| Gateway, peak of the mixed run on the disk | 1.8 | Also up to 64 MiB for each of 16 malloc arenas |

## File loads

`python -m bench.loading --rows N` alternates loads into a cluster with embedded DuckDB reading the same file, and
checks that the rows are equal. Nine columns; 16 cores of a shared 32-core AMD EPYC VM whose other cores were overloaded;
all files in memory. A load includes the upload and the durable write to the storage nodes.

| File, 3 runs each | Existing table: command / DuckDB | New table: command / DuckDB |
| --- | --- | --- |
| Parquet, 2,000,000 rows (109 MB) | 1.0 to 1.2 s / 0.24 s | 0.9 to 1.0 s / 0.24 s |
| Parquet, 20,000,000 rows (1.1 GB) | 6.4 to 6.9 s / 1.5 to 1.8 s | 6.9 to 7.4 s / 1.6 to 1.9 s |
| CSV, 2,000,000 rows (226 MB) | 2.5 to 2.7 s / 1.8 to 2.5 s | 2.5 to 2.6 s / 1.8 to 2.1 s |
| JSON Lines, 2,000,000 rows (424 MB) | 3.3 to 3.7 s / 2.0 to 3.1 s | 6.8 to 7.3 s / 2.3 to 4.3 s |

| 1,000 rows, median of 60 | HTTP | Command | DuckDB |
| --- | --- | --- | --- |
| Parquet | 8 ms | 23 ms | 5 ms |
| CSV | 34 ms | 50 ms | 142 ms |
| JSON Lines | 37 ms | 53 ms | 12 ms |

Parquet takes about four times as long as in DuckDB, because the upload, the parse and the insert run one after the other
([profile](file-loading.md#larger-parquet-files)).

## Rolling partitions

`python -m bench.partitions DIRECTORY prepare`, then `local`, `scan` and `ingest`, each with `--layout plain` or `partitioned`.
The table has 300,000 row groups of 16 columns, like 2 TB, but each has 2,048 rows of constant values, so the file has 702 MB.
Partitioned, it is at its worst: 32 partitions, and the last hour spans two full ones. Ingest is 150,000 rows/s of random
values, a fifth of them to this table. A refresh is `ATTACH`, a last-hour aggregate and `DETACH`, open-loop, with 4 threads. DuckDB's vacuum
is off, since it would merge the small row groups. 16 cores of a shared 32-core AMD EPYC VM, with all files in memory.

| | Plain | Partitioned |
| --- | --- | --- |
| Refresh from a local file, without ingest | 3.3 to 4.7 s (4 samples) | |
| Refresh through the mount, under ingest | 5.0 s at the median, up to 7.7 s (4 samples) | p50 43 ms, p99 60 ms (1,040 samples) |
| A reader's peak memory | 1,648 MB | 113 MB |
| Full scan through the mount, warm, 3 alternated runs | 4.3 to 5.2 s | 4.4 to 4.9 s |
| Time between seals | Up to 12.2 s | 10.0 s |
| Seal to visible | 3.9 to 5.9 s (8 seals) | 1.2 to 1.7 s (13 seals) |
| Mean checkpoint | 3.3 s | 0.7 s |
| Uploaded for each seal | 153 MB | 49 MB |
| After a gateway kill: first append; statement; snapshot | 1.5; 3.9; 8.2 s | 1.6; 1.8; 7.3 s |
| Conversion | | 0.14 s |

The ingest figures are from one run of each layout, of 80 s and 130 s. With `ingest --merge`, the other table rolls at each seal and
the limit is 4 partitions. In 100 s the gateway then moved 7.2 million rows; seals stayed 10 s apart and were visible after 1.8 to 3.5 s.

## Failover

`python -m bench.failover FAULT` runs the freight load and stops one process in each interval. For
each fault it reports the longest time in which no job got an acknowledgment, and it checks every
snapshot and the final contents. `FAULT` is `kill-ROLE` or `pause-ROLE` for `gateway`, `storage` or
`metadata` (the leader), `terminate-gateway` or `busy-cores`.

These figures are for 150,000 rows/s of appends from 120 jobs, 4 readers and 3 storage nodes, on
tmpfs and 16 cores of a shared 32-core AMD EPYC VM. No run had a read error or a wrong answer.

| Arguments | Median gap, s | Longest gap, s |
| --- | --- | --- |
| `kill-gateway` (20 kills, 15 s apart) | 1.73 | 1.91 |
| `kill-storage --count 6 --interval 10` | 0.09 | 0.13 |
| `pause-storage --count 6 --interval 10` | 0.11 | 0.15 |
| `kill-metadata --count 6 --interval 10` | 0.11 | 0.16 |
| `pause-metadata --count 6 --interval 10` | 0.10 | 0.11 |

`busy-cores --count 1 --interval 600 --rows-per-second 50000 --readers 1`, on 8 cores that other
work also used, caused no failover and no Raft election. The starved clients fell up to a minute behind, and the longest write gap was 17 s.

### On a slow network

`python -m bench.takeover` needs root. It adds 5 ms to each storage request, limits all replies together to 250 MB/s, and uses TLS.
The database has the 5,900 row groups of 40 GB and the 480,000 idempotency keys of an hour. Beside the same appends run 5,000
upserted rows/s. Each kill comes just before a seal commits, when the log is longest. The machine is the one above; times are in seconds.

| Arguments | Kills | Log | Engine | Sequencer | Longest gap |
| --- | --- | --- | --- | --- | --- |
| None | 9 | 0.03 to 0.08 | 0.13 to 0.23 | 0.25 to 0.48 | 2.36 |
| `--gateway-arg=--standby-log-size=0` | 3 | 0.71 to 0.94 | 0.10 to 0.17 | 0.24 to 0.32 | 2.95 |
| `--restart-delay 0`: the same gateway restarts cold and does not wait for the lease | 3 | 0.81 to 0.86 | 0.15 to 0.16 | 0.26 to 0.29 | 1.64 |

"Separate machines" has the gap on separate machines.

## Storage nodes

All figures come from a 32-core AMD EPYC VM that other work shared, with three storage nodes on loopback.

### Serving

`python -m bench.storage_nodes --page-count 600 --seconds 2 --tls-host ADDRESS` reads random incompressible pages of 256 KiB
over TLS, from the nodes' kernel page cache. Three runs on 16 cores:

| Concurrent reads | GB/s | Node CPU seconds for each GB | p50 |
| --- | --- | --- | --- |
| 1 | 0.56 to 0.74 | 0.72 to 0.88 | 0.34 to 0.41 ms |
| 64 | 5.8 to 6.7 | 0.82 to 0.93 | 2.1 to 2.3 ms |

One `pread` and one unencrypted `send` for each page take 0.44 to 0.74 CPU seconds for each GB in the same runs.

### Page count

`python -m bench.page_count --pages N` stores 16 bytes for each block of 256 KiB, behind a real DuckDB header, so gateways and mounts see
a file of the full size. Each node holds every page, on tmpfs. One run each, at load averages of 50 to 125.

| | 84,000 pages | 8.4 million (2.2 TB) | 84 million (22 TB) |
| --- | --- | --- | --- |
| New mount: process start to first read (5 starts) | 66 to 102 ms | 52 to 124 ms | 91 to 307 ms |
| Mount memory after 30,000 random reads, `--memory-cache-size 64MB` | | 100 MB | |
| Storage node: restart to serving (3 nodes) | 0.1 s | 1.2 to 2.0 s | 21 to 27 s |
| Storage node: restart to reconciled | 0.7 s | 4.7 to 5.9 s | 79 to 97 s |
| Storage node memory after loading; after a restart | 39 MB; 28 MB | 532 MB; 259 MB | 1,816 MB; 1,742 MB |
| Gateway and engine: CPU time for one insert and seal | 65 ms | 40 ms | 65 ms |
| Gateway and engine: memory | 328 MB | 320 MB | 321 MB |
| Write gap after a gateway kill, at 150,000 rows/s | 2.5 s (1 kill) | 2.2, 2.6 s | 3.2 to 5.1 s (4 kills) |
| `pagelayer verify` | 0.9 s | 28 s | not run |

These pages fill few files. Real pages would fill 17,000 for 2.2 TB, which `--segment-size 40KiB` emulates. On a shared virtual disk with
a cold page cache, at a load average of 240, the three nodes then served 4.4, 15 and 16 s after a restart, which misses the target of 10 s.
In that run a node read 2,080 index entries for each seal of 400 pages, as many as with 84,000 pages.

## Metadata leader

| Call | Rate | Cost on the leader |
| --- | --- | --- |
| Renew the promise of `latest` | About 3 a second for each mount with readers | None beyond the reply |
| Report activity | Every 2 s for each mount | None beyond the reply |
| List the peers | Every 3 to 20 s for each mount | The list, only when it has changed |
| Renew a lease; watch for snapshots | Every 5 s; twice for each seal | A quorum round, shared by concurrent calls |
| Raise a lease's floor, or change its pins | Once or twice for each seal and mount | A Raft entry |

```sh
.venv/bin/python -m bench.metadata_leader --host ADDRESS_OF_THIS_MACHINE
```

This starts 3 metadata nodes and 36 storage nodes with TLS, seals every 10 s, and runs 1,000 clients that make a mount's calls.
Four runs with `--seals 3`, on 16 cores of a shared 32-core AMD EPYC VM at a load average of 140 to 200:

| Measure | Value |
| --- | --- |
| Leader CPU | 0.34 to 0.43 cores |
| CPU of each follower | 0.25 to 0.30 cores |
| Leader memory | 98 to 112 MB |
| Seal until the last client has the snapshot as `latest`, including the 500 ms `publication_delay` | 583 to 802 ms |

## Import, export and backup

`python -m bench.transfers --mebibytes 2048` gave these ranges in three runs, on a 2 GiB file that does not compress. The
whole cluster ran on 16 cores of a shared 32-core AMD EPYC VM, with all files in memory, so on real hosts the network or the disks
set the limit: an import sends each page three times.

| Command | Seconds | Peak memory, MiB |
| --- | --- | --- |
| `cp`, for comparison | 2.3 to 2.6 | |
| `import` | 3.6 to 4.3 | 333 to 405 |
| `export` | 1.8 to 4.1 | 33 |
| `backup create` to a directory | 0.9 to 1.0 | 157 to 201 |
| `backup create` again, after one small write | 0.05 | 17 |
| `backup restore` | 4.2 to 4.8 | 474 to 504 |
| `restore` | 0.55 | 15 |
| `clone` | 0.02 to 0.03 | 15 |

`import`, `restore` and `backup restore` include the 0.5 s of `publication_delay`. Cloning a database of 8.4 million pages, as
many as 2 TB has, took 0.07 to 0.11 s on the same machine under heavy load; its pages were 16 bytes each.

## Compaction and retention

`python -m bench.day_of_seals` replays 8,640 seals that each overwrite one of 64 tables in an 18 MB file, and holds 800 pins. Meanwhile a
mount with empty caches re-reads pinned snapshots. One run on a shared 32-core AMD EPYC VM, on tmpfs, at a load average of about 80:

| Figure | Result | Target |
| --- | --- | --- |
| Deepest chain | 11 layers | 16 |
| Cold re-reads of a whole snapshot that differed | 0 of 3,204 | 0 |
| Cold page read, p50: after the first seal; latest; oldest | 3.19; 3.52 (1.10x); 4.25 ms (1.33x) | 1.2x: missed for the oldest |
| Seal, p50: first seals; after the day | 35.1; 36.0 ms | no growth |
| Storage use after the pins' release | From 5,141 MB to below 220 MB in 10 s, then 56 MB | 220 MB in 120 s |
| Bytes written by compaction and collection for each page byte | 0.09 | 0.5 |

`python -m bench.compaction` runs 8 dashboards and 150,000 rows/s on a database of 8.4 million pages, whose whole index it merges
14 times. In one run on the same VM, otherwise idle, refresh p99 was 140.9 ms during the merges (1,926 samples) and 139.5 ms
between them (1,913). The target is a difference of at most 10%.

## Row group size

The gateway writes row groups of DuckDB's default size. Larger ones would lower the counts above, but then each seal rewrites a larger unfinished
one. `python -m bench.row_group_sizes` measures that in embedded DuckDB, with 8 threads and 18 million rows of 16 columns:

| Rows in a row group | 122,880 | 491,520 | 983,040 |
| --- | --- | --- | --- |
| Append 1.5 million rows and checkpoint, median | 0.28 s | 0.88 s | 0.83 s |
| Metadata | 356 KB | 221 KB | 164 KB |

## History checker

On tmpfs and 16 cores of a shared, busy 32-core AMD EPYC VM, with 150,000 rows/s offered:

| `make history ARGS=` | Faults or steps | Rows/s in a round | Violations |
| --- | --- | --- | --- |
| One round for each `--seed` from 9201 to 9209 | 492 | 133,000 to 147,000 | 0 |
| The same for 9101 to 9112, two at a time on overloaded cores | 598 | 85,000 to 146,000 | 0 |
| `"--maintenance --faults 1 --duration 120 --seed 302"` | 23 | 147,000 | 0, and no read error |

The rounds with faults checked 318,731 writes, 340 snapshots and at least 41 staged loads. The rate is below the offered one because it
includes the outages and the time to catch up. With faults on several roles at once, the longest write gap was 28 s, and 33 s on
the overloaded cores, in a round with full disks.

## Simulation

Seeds 0 to 9,999 give no violation. Together they cover:

| Event | Count |
| --- | --- |
| Simulated hours | 70 |
| Injected faults | 190,778 |
| Stops at crash points, of 39 kinds | 38,741 |
| Acknowledged writes | 731,943 |
| Gateway epochs | 46,147 |
| Seals | 145,199 |
| Compactions | 36,487 |
| Whole snapshots read and checked | 243,556 |
| Staged loads attached | 31,614 |

A seed takes about 0.3 s of one AMD EPYC core. `scripts/plant-bugs` finds each of its 12 bugs within the first 75 seeds.

## Fuzzing

A run of 5 million libFuzzer inputs, 6,000 statements and 600 files found no failure.
