# Loading files

## Problem

Jobs send Parquet, Arrow, CSV and JSON. A file may be corrupt, a client may stall, and a CSV file comes as a spreadsheet
saved it. None of that may harm other writers or store a wrong value.

## Choices

**Where files are parsed.** In the database's engine, a reader's crash would end the gateway's term, and the engine would need
access to files, which its guard forbids. So uploads go to local disk, and a pool of engine processes without a database parses
them and returns Arrow to the ordinary ingest path. The price is that upload, parsing and commit run one after the other.

**Who decides the types.** DuckDB's sniffer samples rows, does not know the table's columns, and takes a padded title row for
the header. So DuckDB only splits fields. A first pass over all values settles each column's type, decimal separator and date
order, or fails with the option to set; a second rewrites the values for DuckDB's casts.

## Files as people save them

A CSV and a JSON Lines sample were rewritten in 75 and 49 ways, and loaded into an existing and a new table.

| Found | Change |
| --- | --- |
| Mixed line breaks and lines of spaces were refused | Such a file is rewritten first. Not chosen: `strict_mode = false` and `null_padding`, which also accept rows with extra or missing fields |
| In a new table, a row of totals or units, or one `#DIV/0!`, silently made a column text | A single non-number among numbers is an error. Two or more stay text, since house numbers look the same |
| JSON Lines after a comment line was read as CSV, with a confusing error | The command takes JSON from the file's extension |
| A column of dates as serial numbers, or with a unit in every cell, becomes numbers or text in a new table | None: it is valid data of that type. An existing table refuses it |

The Arrow type tests found three more: dense unions were refused, `arrow.json` text was stored without validation, and a
value that did not fit a keyed table was reported as "source column c1".

## Speed

2,000,000 rows, seconds, single runs on a machine at load 35 to 60. DuckDB alone took 0.3, 2.4 and 2.2.

| Step | Parquet | CSV | JSON |
| --- | --- | --- | --- |
| First version, 2 threads | 3.6 | 7.8 | 16.2 |
| 8 threads, conversion in parallel, fast paths for integers and ISO dates, read-ahead | 3.6 | 7.2 | 16.4 |
| Streaming buffer of 384 MiB, and `newline_delimited` where the first line allows it | about 2 | about 2.6 | about 4 |

The second step was a wrong guess: the conversion was not the limit. CPU samples showed the reader at 1.1 cores, because with
DuckDB's 10 MiB streaming buffer every thread but one waits for earlier rows, and `format = 'unstructured'` is serial. After
the third step it used 3 to 7 cores. The last row is read from those samples, and also holds a separate change that made
the engine's commit parallel (2 s to 0.8 s), which is all of the gain for Parquet.

## Parquet

Parquet kept the largest ratio, 7x. Seconds for 2,000,000 rows (109 MB, about 200 MB as Arrow), from the engine's log of request
times, on 16 cores of a shared VM. DuckDB alone takes 0.24 s.

| Stage | Before | After | What changed |
| --- | --- | --- | --- |
| Command start and upload | about 0.15 | about 0.15 | |
| Parse, transfer to the gateway, spool | 0.68 | 0.34 to 0.42 | The spool compresses 6 chunks at once, instead of stopping the reader for each |
| Read the spool, transfer to the engine | 0.38 | 0.14 to 0.20, once 0.6 | 6 chunks at once, socket buffers of 4 MiB, huge pages for the engine's receive buffer |
| DuckDB inserts and compresses | 0.39 | 0.36 to 0.41 | |
| The last pages become durable | under 0.28 | under 0.28 | |

| Change, in order | Six loads, s | Median |
| --- | --- | --- |
| None | 1.72 to 2.22 | 1.82 |
| Parallel spool | 1.33 to 1.64 | 1.47 |
| Socket buffers | 1.17 to 1.96 | 1.43 |
| Huge pages | 1.05 to 2.00 | 1.35 |

The last two are within the noise of whole loads. The first transfer to the engine took 0.24 s without huge pages and 0.12 to
0.18 s with them. The gateway and the engines use 4.8 CPU seconds for a load, 15% of it in page faults.

The roofline of this design is about 0.8 s. A load is atomic and a slow client must hold nothing in DuckDB, so the upload (0.1 s),
the parse (0.15 s) and the insert (0.24 s) cannot overlap, each of the two transfers takes 0.07 s at 3 GB/s, and three replicas of
the last row groups follow. Letting the engine read the upload itself would reach about 0.55 s, and give up the isolation above.
