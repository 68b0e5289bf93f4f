# The bytes that a seal costs a host

## Problem

In 0.1.0 every host fetched every page of every seal, whatever it read: 93 MB on the freight load, and over 200 MB when 5,000 scattered rows a second
were upserted into 30 million. The targets were a half and a quarter of that. `python -m bench seals` counts the bytes that one mount receives.

## Design

A mount fetches the metadata first, and compares it with the previous snapshot's. That gives each new block an owner (a column, or the small segments of
several), and the parts of old blocks that held the same rows. Reads of an owner's pages earn it a prefetch budget. A prefetched page travels as a zstd frame
with those old parts as its prefix, and is verified by its checksum. Stored pages stay whole, in LZ4, and so do the pages that are read on demand.

## Each change by itself

The freight load, on a shared 32-core VM, one run in each row. Bytes depend little on the machine's load, as long as seals keep their interval.

| Change, in order | MB for each seal | Read misses for each seal | Refresh p50, ms |
| --- | --- | --- | --- |
| 0.1.0 | 92.8 and 93.5 | 22 | |
| Columns in use, as deltas; a read earns 12 pages | 60.1 | | |
| A read earns 2 pages, and shared blocks are owned by their first column | 49.7 | 43 | 88.9 |
| No initial budget for the columns after the first | 47.2 | 61 | 89.6 |

The last two rows ran at the same time. Their first refreshes after a seal took 86 and 91 ms at the median, from 104 samples each.
With 12 pages for a read, a point lookup made the host fetch all new pages of its columns. With an initial budget for every column, about a tenth of the
prefetched bytes belonged to three columns that no query names.

## Compression

The 1,979 pages (519 MB) that one freight run prefetched, encoded again offline. 482 of them had a base.

| Encoding | MB | CPU for each page, ms |
| --- | --- | --- |
| LZ4 | 355.8 | 0.22 |
| zstd level 1 | 307.6 | 0.35 |
| zstd level 3 | 306.0 | 0.89 |
| **zstd level 1 with the bases** | 277.4 | 0.64 |
| The same with matches from 5 bytes | 275.8 | 0.74 |
| zstd level 3 with the bases | 275.4 | 1.15 |
| zstd level 5 with the bases | 273.4 | 2.47 |

So on appends zstd saves 14% by itself, and the bases another 10%. A higher level was expected to close the last gap, and gains 1%: DuckDB has already packed
these random values. The bases matter for updates, where nearly every page has one. Reads on demand as zstd would save about 1.5 MB for each seal, by this table,
and add the encoding to each miss; that was not built.

What remains is mostly new rows. A third of the prefetched bytes are blocks that hold all columns of a small table, which cannot be fetched in part.

## The release against 0.1.0

Commit ef729f1, alternated, at load averages of 40 to 210 on 32 cores. Freight ran for 130 s, so a run with fewer than 13 seals had late and therefore larger ones.
The upserts ran for 50 s.

| Load | 0.1.0, MB (seals) | 0.2.0, MB (seals) | Ratio |
| --- | --- | --- | --- |
| Freight | 94.0 (12) | 46.3 (10) | 0.49 |
| | 93.3 (12) | 57.9 (8) | **0.62** |
| | 108.2 (9) | 45.5 (11) | 0.42 |
| Upserts | 208.4 (5) | 1.2 (4) | 0.006 |
| | 202.7 (4) | 49.5 (4) | 0.24 |
| | 211.4 (4) | 1.2 (4) | 0.006 |

For each new page, the freight runs received 191 to 197 kB on 0.1.0 and 92 to 96 kB now. So the target of a half is met by a small margin, and only while seals keep their interval.
An earlier pair at a load average of 150 to 195 is not in the table: 0.1.0 received 88.9 MB in 6 seals, and the new build had too few seals to be counted.
Whether 0.2.0 seals less often than 0.1.0 on a starved machine was not separated from the changing load.

In the upsert run with 49.5 MB, the counters show three prefetches for four seals; the cause was not found. A host that misses one prefetch reads that seal's pages whole.
Earlier runs received 5.7 to 12 MB; the starved writer here probably upserted fewer rows.

## Idle clones

Twice a second, each database's compaction task read the roots of all databases, which is quadratic. An idle database now starts no task.
With 999 clones, the limit, all processes together used 2.0, 3.2 and 2.7 cores on 0.1.0, and 0.21, 0.20 and 0.18 now, in alternated samples of 30 s. Without clones they used 0.14 to 0.21.
