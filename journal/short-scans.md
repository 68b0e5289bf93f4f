# Short scans

## Problem

A refresh waits for its slowest panel, and a fifth of the panels are row lists, lookups and percentiles. Each needed the engine of its snapshot. They now run on [slices](slices.md); docs/internals/slices.md describes how.

All figures are from four cores of a machine with a load average of 60 to 150.

## Panels

The panels of one kind from `panels --quick`, with its writes and 10 s seals, drawn by popularity, through PostgreSQL. Each kind and release has its own service with `--sharing=off`. CPU is that of the service and its engines, in ms for each query.
"Back to back" is three alternated runs of 300 queries. "5 a second" is the last three of five simultaneous runs of 100, and so also pays for the idle service and for each seal.

| Panel | Back to back, 0.3.1 | Now | 5 a second, 0.3.1 | Now | Median latency at 5 a second, 0.3.1 | Now |
| --- | --- | --- | --- | --- | --- | --- |
| Newest rows | 11.4 to 14.6 | 0.29 to 0.37 | 39 to 49 | 4.0 to 4.6 | 20 to 23 | 0.6 to 0.9 |
| Lookup | 1.5 to 1.8 | 1.6 to 2.4 | 6.7 to 8.1 | 4.0 to 5.5 | 2.2 to 3.1 | 2.5 to 3.1 |
| Percentile | 4.7 to 5.5 | 2.5 to 3.5 | 12 to 14 | 5.8 to 6.9 | 7.2 to 9.1 | 4.1 to 7.7 |

The new figures include the plan cache, and that no engine starts for each seal. The aim was 1 ms each, and only the row list reaches it.

- **A warm lookup gains nothing.** Two thirds of its time are in DuckDB, where the leading symbols are the allocator and the parser. Its generated SQL is longer than the client's, and is bound once more to check its types.
  A prepared statement with the key as a parameter would save the parser, but a table scan binds again at each execution. Not tried.
- **A percentile scans its window at each request.** Keeping its filtered rows for a prepared final statement was not tried.

## Row lists

Keeping a mergeable top N for each row group would need a new kind of partial result, and a statement for each request. Narrowing the window needs neither: a full result for the window's end is the answer, and that end is the same for every request on a snapshot.

**The first estimate was wrong for real data.** It spread a row group's rows evenly between its bounds. One very late row lowers the minimum by days, so the range covered many row groups, and some lists on the largest table shared no result: 15 to 80 ms for each request.
The tests had ordered times, and the differential checks only answers. A row group's rows are now assumed to follow the previous row group's maximum.

A row with a future time still defeats the sharing, because a window's end then excludes something. Each request then runs one statement.

## One table of 300,000 row groups

614 million rows of 8 near-constant columns in row groups of 2,048, with `--memory-limit 8GiB` and the default warm-up time. Each seal appends 3,000 rows. A refresh is a lookup of a random id and then the newest 50 rows.

| Refresh, ms | 0.3.1 (3 seals) | Now (16 seals) |
| --- | --- | --- |
| Warm, median | 363 | 5.1 |
| First after a seal | 2,895 to 3,692 | Median 7.4. Twelve were within twice the warm one; the others took 10.7, 11.8, 19.7 and 148 |
| Memory of the service and its engines, MB | 1,511 | 776 |

Each snapshot had its own copy of a layout, which by calculation exceeded a cache entry's limit of 33 MB here. Layouts now consist of runs of 256 row groups, which snapshots share: a seal adds under 1 MB. The list takes about 48 MB, and each column 23.
The layout cache's shares changed from 7, 3 and 5 sixteenths to 4, 4 and 7 for blocks, lists and columns.

What stands in the way:

- **DuckDB rewrites the whole list at each checkpoint,** so the service fetches and parses it again. The layouts took 0.24 to 0.69 s for each seal, and the two slowest refreshes followed warm-ups that reached their 0.5 s. Hashing the list's unchanged runs instead of parsing them was not tried.
- **A changed definition starts the layouts again,** which takes 2 s. So did the first seal after the import, probably because the stored definition names the file's catalog.
- **A key that is not correlated with the row order** needs all row groups in its slice, so beyond 1,024 of them its lookups use the snapshot's engine.

## Other finds

- A join of two large inputs ran for 2 s in the worker before it fell back, and so could crash two engines in one request. One input of each join must now be small.
- The first timing of the panels was invalid: the six services forwarded queries to each other.
- Generated SQL passes a quantile's fraction as a DOUBLE, and DuckDB has another formula for a DECIMAL. They agreed in 2,376 cases, as its source intends.
- The differential found `pruning-passes-a-limit` at once, but `row-list-key-omits-window` only after its row lists were made to recur.
