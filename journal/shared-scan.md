# One scan for all templates of a table

## The problem

Each template filled its cells with a `GROUP BY` of its own. The largest table of `panels` has 94 templates, so a seal decoded each new row 94 times, for 3,070 ns a row, and planned 94 statements, for 220 ms.
Decoding a row once takes 14 ns.

## Method

`python -m bench.panels.templates DIRECTORY`, then `cargo bench -p pagelayer-engine --bench shared_scan -- DIRECTORY`. The figures are the engine's CPU time on one thread, on a local file, with the reply's encoding.
There are six sets of templates (four tables, two of them in two time zones) with 34 to 107 each. *Fixed* is a scan of 2,048 rows, and the rate is that of two row groups, including the fixed cost.
The machine was busy: the same binary took 140 or 210 ns, probably depending on the core's other hardware thread. Each figure is the least of 9 repeats, and in the second table of 27.

| | 94 templates: fixed, ms | ns a row | Mean of the six sets: fixed, ms | ns a row |
| --- | --- | --- | --- | --- |
| Each template's own SQL | 220 | 3,070 | 160 | 2,226 |
| A native scan for each template | 114 | 2,152 | 90 | 1,557 |
| One shared scan, three runs at the same time as those | 8.4 to 9.5 | 209 to 215 | 8.7 to 9.7 | 189 to 217 |
| One shared scan, best run | 6.1 | 137 | 6.6 | 144 |

## Each step by itself

Each row turns one step off, and keeps the others. Means of the six sets, from alternating runs.

| Without | Fixed, ms | ns a row |
| --- | --- | --- |
| Nothing | 6.6 | 144 |
| Time expressions for each minute or few seconds (767 ns in the worst set) | 7.5 | 436 |
| Cubes | 7.1 | 429 |
| Joins as lookups (those templates run their own SQL) | 19.5 | 351 |
| Lookups for the distinct values of other columns | 9.2 | 293 |
| Evaluating a column's only expression for each row | 7.2 | 192 |
| Sampled frequencies in the choice of cubes | 7.1 | 181 |

A second series gave 175 with all steps, and 213 and 209 for the last two rows.

Concurrent fills share their statements. In the first views of `panels --quick`, on four cores, the scans then read 656 million rows instead of 1,537 million, for equal fills, and all engines took 55 CPU-seconds instead of 80.
Those are single runs, and other changes lie between them.

## Decisions

- **Lookups are statements of their own.** They stay prepared, unless they join a table. A scalar function that accumulates inside the scan would save the export to Arrow, which is 12% of the time, but needs a second connection for the lookups.
- **`floor(epoch(t) / n)` is constant within `gcd(n, 60)` seconds.** Below 2^32 seconds, a DOUBLE separates the last microsecond of a second from the next second by more than a quotient's rounding. Times outside 1973 to 2100 are evaluated one by one.
- **An error is found by halving.** `TRY()` would turn an error into a NULL, which is also a valid result. The search does not move common conditions into the `WHERE` clause: the failing template would pass alone, and fail the next seal again.
- **Shared functions are listed, and the cost of an own SQL is measured.** DuckDB reports no time for each expression of a statement.
- **A constant that equals another with a different effect gets a statement of its own,** such as -0.0 or an interval. DuckDB evaluates only one of `x * 0.0` and `x * -0.0` in a select list.

## Wrong guesses and failures

- The first benchmark gave every dimension 100 rows, so no join moved into a template. With the real sizes, the few templates with a join cost more than all others together.
- The product of the code counts made cubes look far too large, because 0.01% of the rows are very late and have most of the buckets. The rows were read 17 times instead of 4 (five of those by templates whose joins had not moved). The square of the sum of the frequencies' roots was within 60% of the four cubes' real sizes.
- Equality of templates ignored the description for the shared scan, as if it followed from the SQL. It also has the column types, so after a change of an ENUM's order, `GROUP BY hash(c)` gave wrong rows. The types are now part of a template.
- A column of an Arrow batch from DuckDB keeps the whole batch alive. The kept arguments therefore held uncounted strings, until they were copied.
- A streaming buffer of 256 KB instead of 10 MiB gained nothing that was measurable.

## What stands in the way

In a profile at about 170 ns a row, two row groups took 46% in cubes and outputs, 19% in DuckDB's scan and export, and 12% in coding. No function has over 9%. The loops probably wait for memory, since a column of codes is 1 MB.
Of the fixed cost, 40% is the scan's statement and the joins, whose texts name a new slice each time, and 17% the prepared lookups, of which DuckDB binds those with a time zone again.

At 9.6 refreshes a second of `panels --quick`, the scan worker takes 1.2 ms for each panel. It scans 31 million rows a minute, of which 1.2 million are new. So the number of rows now matters more than the rate.
