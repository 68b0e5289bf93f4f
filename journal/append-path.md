# The append path

## Problem

A write that DuckDB must commit before the acknowledgment waits for every checkpoint, which takes
1.5 to 2 s for 10 s of the benchmark's rows.

## Both paths, measured

120 jobs at 150,000 rows/s, three runs each (5 minutes and 1 minute, on 12 shared cores, data on tmpfs). The statement path is
`--force-statement-path`; it merges waiting writes to a table into one transaction.

| Path | Acknowledgment p50 / p99, ms | Acknowledgment-to-visible p99, s | DuckDB, cores | Log or WAL + pages, bytes for each row |
| --- | --- | --- | --- | --- |
| Append | 4 / 14 to 19 | 13.4 to 13.7 | 0.55 | 87 + 93 |
| Statement | 24 to 29 / 2,118 to 2,696 | 11.2 to 11.5 | 1.9 | 115 + 68 |

The append path is the default. Its price is freshness: a seal first applies the slower tables'
appends, and writers that are never stalled get acknowledgments right after the cut. Part of the
statement path's lead is that its acknowledgments come late.

These figures are from before seals applied most of those appends ahead of the cut (seal-deadline.md).

## Log compression

One Arrow batch of 1,250 rows, 141 bytes each, on one core:

| Codec | Bytes for each row | MB/s |
| --- | --- | --- |
| LZ4 | 86 | 797 |
| zstd -5 | 84 | 626 |
| zstd -1 | 75 | 402 |
| zstd 1 | 64 (68 for 300 rows, 58 for 5,000) | 350 |
| zstd 3 | 63 | 175 |

zstd 1 costs 0.23 µs more for each row, and saves 0.15 µs on a link of 440 MB/s with three replicas.
It gains capacity and no latency, so it is the switch `--zstd-log`. It has not been measured in a cluster.

## The client

The load generator used more CPU than the cluster. The ADBC driver is written in Go, and with its small
heap it collected garbage after every few batches. `GOGC=1000` lowered the client's CPU time for a
2,500-row batch from 32 to 16 ms on an overloaded machine. The benchmarks set it.

## Upserts

`executemany` ran the statement once for each row: 2,000 rows took 5.8 s as inserts and 40 s as
upserts on an overloaded machine. They now run as one `INSERT ... SELECT`. Rows with equal keys go
into successive statements, which keeps the row-by-row result. A test against embedded DuckDB found
that `excluded` then has the parameters' types unless each is cast first.

upserts.md has the profile of upserts through a staging table.
