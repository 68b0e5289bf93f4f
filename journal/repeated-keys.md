# A source with several rows for one key

## Problem

Two public reports reproduced on 0.3.1, both faults of DuckDB 2.0.1:

- An upsert passes its source through `DISTINCT ON` (its pull request 18480). Of `(1, version 2), (1, version 3)` it kept version 2, despite a condition on the version. `executemany` kept version 3.
- An update in place removes repeated row ids for each column by itself (29506), so a row got the NULL of one source row with the values of another. From its source, two threads can also interleave their columns.

## Decision

**The last change of a key wins only where the client has given an order.** Parameter rows have one, and so do the rows of an ingest or a load. The rows of a query have none: a join, a parallel scan or a spill changes their order between runs.
So an SQL upsert whose source repeats a key is refused, with PostgreSQL's rule, and also if the rows are equal, because `SET n = n + excluded.n` would still lose one. An interface that takes ordered changes must reduce them to one row for each key, or apply them in rounds as `executemany` does, before DuckDB sees them.

A MERGE or an `UPDATE ... FROM` of several columns first runs its join, grouped by row id. Only if a row matches twice does it delete and insert its rows, which DuckDB does once for each row id.

## Options

| Option | Why not |
| --- | --- |
| Apply an upsert's VALUES in order, and refuse only a query | The same rows would succeed or fail by their spelling. It can be added later without breaking a program |
| Add a window with `error()` to the upsert's source | It reads the source once, but an INSERT's own VALUES list loses its column types and DEFAULT in a subquery |
| Always delete and insert | Each MERGE would rewrite whole rows and their index entries, and fail on a referenced table |
| Always refuse a second match, as the SQL standard does for MERGE | `UPDATE ... SET status = 'seen', seen_at = now() FROM events` is right with any number of matches, and PostgreSQL accepts it |
| Count the rows around the `DISTINCT ON` in the profile | It would cover triggers, but must recognize one operator of a physical plan. Not tried |

## Cost and limits

Milliseconds through Flight on a table of a million rows with a primary key: medians of 9, in three alternating runs on 3 cores of a machine with a load average of about 100.

| Statement | 0.3.1 | With the check |
| --- | --- | --- |
| Upsert of 10 literal rows | 40, 30, 27 | 44, 36, 40 |
| Upsert of 1,000 literal rows | 116, 111, 100 | 181, 169, 161 |
| Upsert of 100,000 rows from a table | 193, 140, 295 | 197, 181, 181 |
| MERGE of 100,000 rows | 131, 114, 211 | 212, 178, 195 |

An upsert of one row, and so `executemany`, has no check.

A trigger, a write in WITH and a volatile source cannot be read in advance. Such an update always deletes and inserts, and such an upsert is [not checked](bugs/nested-upsert-keeps-the-first-change.md).
If an upsert's query takes its key from `nextval`, the check skips values of that sequence.

The first version counted the assignments of all actions, and so refused a trigger's MERGE that set one column in two actions.
