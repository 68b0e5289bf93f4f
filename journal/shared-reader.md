# Sharing an instance in one process, and `async_threads`

## Problem

Each `Reader` loads the catalog, the row group lists and the hot blocks again after every seal. With twelve of them on a four-core host,
the first refresh after a seal took 54 to 123 ms against 18 to 38 ms warm.

## Design

`SharedReader` holds one `Reader` for each snapshot in use, and gives each caller a cursor of it.

| Option | Outcome |
| --- | --- |
| Attach each new snapshot to one instance | Rejected: a macro that names the catalog reads the wrong snapshot |
| `duckdb.connect(path)`, whose instance cache shares by path | Rejected: a stock connection of the same process with other settings is refused, and a stale file cannot be replaced while one connection is open |
| Serve the previous snapshot while the next one warms | Rejected: P3 |
| Count references to an instance | `shared.connect().execute(...)` never closes its connection, and would pin the snapshot for good. A weak set of cursors is used |

Four-core VMs, 40 GB, ten refreshes a second beside two scanners, 1,000 refreshes, one host for each row; p50 / p99 in ms. The
`SharedReader` read the mount, before selective prefetch and readiness, and the twelve `Reader` processes a local copy.

| Mix | Twelve `Reader`s, local copy | `SharedReader`, mount | First after a seal, p50 of each |
| --- | --- | --- | --- |
| freight | 38 / 306 | 31 / 273 | 123; 53 |
| freight | 32 / 207 | 28 / 216 | 92; 44 |
| freight | 42 / 219 | 33 / 206 | 110; 50 |
| unique | 20 / 106 | 24 / 203 | 54; 33 |
| unique | 21 / 134 | 19 / 177 | 61; 27 |
| unique | 26 / 165 | 25 / 176 | 63; 34 |
| varied | 21 / 164 | 29 / 330 | 47; 80 |

It halves the first refresh after a seal on the freight dashboards, and does not lower the p99 below the floor's. Its tail was not profiled.

## `async_threads`

DuckDB 2.0.1 starts four for each core. A table scan uses them only if its block manager prefetches, which by default it does for remote
files alone (`CreateTableScanReadAhead`), so on a mount they are idle. Three four-core hosts on the 40 GB database:

| `async_threads` | Connect, count, close: median of 40, ms | Cold scan of 10 million rows: median of 3, s |
| --- | --- | --- |
| 16, the default | 52.5, 86.4, 47.0 | 1.36, 2.72, 1.27 |
| 4 | 48.5, 81.3, 45.2 | 1.29, 2.83, 1.35 |
| 0 | 48.2, 76.3, 46.0 | 1.36, 2.39, 1.36 |
| 16, with `storage_block_prefetch = 'always_prefetch'` | | 1.23, 2.51, 1.23 |

The package sets 0. The gain of 2 to 12% is small on four cores, and a 32-core host saves 128 threads for each instance. Forced prefetch gained 3 to 10% on
scans of all columns. It was not adopted, because its cost on filtered dashboards was not measured.
