# Independent check of the refresh path

The plan cache, cells, the shared scan, final statements, slices and short scans replaced the refresh path of 0.3.1. A tester who wrote none of them read each against I24 to I30,
and then built the cases that the code seemed to miss. The reference was embedded DuckDB on the same snapshot, or `SET pagelayer.reuse = off`. The scripts were not kept, apart from the two tests below.

## Findings

| Fault | Cause | Fix | Test |
| --- | --- | --- | --- |
| Wrong rows. After `ALTER grade TYPE ENUM(another order)`, `GROUP BY hash(grade)` used the old order | A template's key was its SQL, which names no column's type. Its lookups, which the key ignored, cast to the type of its first request | The key has the types of the columns | `tests/reuse/test_changed_types.py` |
| A leak. When a worker failed, every client with a statement in it got DuckDB's message, as an error or as the reason for a full scan. For a failed read, that message has the secret path of another token's slice, through which a program on that host can read the snapshot | The short scan hid its own error, but the engine's instance passed the same text to all other connections | A worker's clients get only "the request worker failed". The log has the message | `test_failure_of_a_worker_reveals_no_message_of_the_engine` |

Reading found the first. The second showed as one reason, `the request worker failed: IO Error`, among 3,200 answers under faults; that the message has the path was read from the code.
Its test kills the worker instead, because the service mostly notices a dead slice before DuckDB does.

Not changed, because it costs only time: one failed read of a slice ends the whole worker, and so its other slices and prepared statements.

## What was tried without a difference

The numbers of queries are rounded.

| Part | Cases | Queries |
| --- | --- | --- |
| Holes | Sequences of literals, in both orders, against columns of 18 types, with `=`, `<`, `IN` and `BETWEEN`: missing ENUM values, rounded decimals, offsets, nanoseconds, `-(0)`. Nested and unusual comments | 850 |
| Parameters | Sequences of Arrow timestamps of each unit and zone, dates, integers and texts | 1,750 |
| The clock | 29 spellings, inline and through views, macros and table macros, for a value that stops advancing. 20 expressions of the date, across a shift of the service's clock by two days | 600 |
| Descriptions | A `PIVOT` whose columns change with the data | 18 |
| Final statements | 55 shapes (joins of each kind, CTEs, windows, top rows) on changing windows, while joined tables shrink, become empty and get duplicate keys. NaN, -0.0, NULL, ENUM and HUGEINT keys | 1,900 |
| Shared scans | About 280 templates in each publication's scan, with failing casts, `1 MONTH` beside `30 DAY`, `1.0` beside `1.00`, and a repeated local hour. First views from 20 concurrent clients in two zones | 2,400 |
| Sizes | 1.6 million rows, 200,000 groups in a statement that was prepared for 8, sums beyond 38 digits, NUL in keys, columns named like generated ones | 108 |
| Short scans | Row lists on 11 key types with NULLs, ties, infinities, late rows and offsets. Lookups through indexes after deletes and swapped column names. Each aggregate and window function. The comparisons for which DuckDB loses rows at an offset change | 2,900 |
| Faults | Two services under appends, updates, deletes, partitions and restores, in three runs, one with a cache of 400 KB: 12 kills of engines, 10 restarts and 4 short pauses of a mount, 4 expiries and 9 revocations of leases | 9,600 |

Under faults, 7 requests failed because their lease or their engine had ended, 21 answers had no reference because that query failed, and no answer differed.
The last run had the lease check by the clock. Its bound was read, not measured: a report is dated from before its request, and lasts at most 300 ms.
Grants were checked by reading, and by the authors' tests: each cache that skips the authorization has the token's tables and the catalog's digest in its key.

Wrong guesses: that the binder chooses a literal's type by more than its integer range; that a prepared statement keeps a join filter or a top-rows bound from its last execution;
that a short scan lacks the workaround for zoned casts, which the printer applies itself.

## The changed tests

| Test | Change | As strict? |
| --- | --- | --- |
| `test_supported_shapes_are_refreshed_incrementally`, `test_parameters_can_be_bounds_and_filters`, `test_session_switches_and_explains_reuse`, `test_functions_and_casts_survive_printing` | A first request is now incremental | Yes. The second also counts filled rows |
| `test_client_scans_few_new_rows_and_leaves_their_fill_to_the_background` | Removed with its mechanism | Yes: `test_seal_fills_only_the_changed_row_groups` replaces it |
| `test_query_recurs_although_each_service_has_seen_it_once` | Now asserts that each later service copies partial results | Not quite. It dropped the only assertion on `pagelayer_query_prefetched_blocks_total`, which concerns only speed |
| `test_explanation_quotes_no_query_of_another_token` | Accepts any reason without the secret, instead of one text | For the leak, yes. It no longer shows that the query took the gate's path, which now stores no text |
| `test_query_that_is_rewritten_with_the_current_time_is_quarantined` | Keeps its case, and adds one with fills, which allows one more crash | Yes |
| `test_background_fill_that_crashes_is_refused_on_later_snapshots` | Crashes the workers too | Yes |
| The other tests of sharing | Route through 64 views, because owners follow the table's name | Yes |
| The differential, and the histories | Add short queries, require `execution` in each reply, and raise the format level | Stricter |
