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

## The second check

Another tester, who also wrote none of the code, read the commits from fec75121 to b440be6c, and ran the binaries of bb5568e1 and d735570d. It found no wrong answer, leak or regression, and changed no code.
Apart from the differential's, the numbers of requests are rounded. The scripts were not kept.

| Part | Cases | Requests | Result |
| --- | --- | --- | --- |
| The differential | Seeds 90000 to 90024. The first 13 had 83,200 panel queries, of which 38,549 were incremental, and 16,640 short queries | 170,914 | Two differences, below |
| Reproductions of the faults that 0.3.1 fixed | 88 scripts | | 87 pass |
| Casts of holes | 53 expressions around a time or an epoch literal, with typed and overloaded macros. The first value is midnight, which passes a proof with a wrong cast | 420 | No difference |
| Positions of holes | A view's or a macro's constant with the literal's text and a cast to DATE or BOOLEAN, while the literal moves through up to 109 offsets. `>=`, `BETWEEN`, `NOT IN`, `IS DISTINCT FROM` and row comparisons | 2,700 | No difference |
| Cached constants | Chains of up to three casts, shifts and truncations, at the offset changes of six zones, grouped by `floor(extract(epoch from t)/43200)*43200` | 1,600 | No difference |
| Shared fills | 12 concurrent first views after each of 25 seals, while 6 other clients disconnect and some templates fail | 450 | No difference |
| Failed reads of slices (d735570d) | 4 kills of the mount, 4 revocations of its leases, and 70 s without storage nodes | 3,300 | No difference, and no slice's path in a reply. 6 requests failed with their snapshot's lease or engine |
| Grants, over HTTP, Flight SQL and PostgreSQL | A limited token sends what a wider one has cached: plans, descriptions, `SET VARIABLE` and scripts. A view, a macro, `USE` or a variable comes to name a forbidden table. A revocation between two uses of a prepared or a session statement | 600 | Each is refused |

In seed 90013, embedded DuckDB raises a conversion error for `id::SMALLINT < 4000`, and the service answers. In a minimal case, the overflowing rows are outside the time filter, the answer is right, and 0.3.1 behaves the same.
The query of seed 90020 has the same filter. Its log was deleted unread, so the same cause is inferred. Other long seeds can fail on this filter too.

The failing script requires that six equal queries with large results end within a factor of 3. One runs first and then five at once, which needs more than the three shared cores that it had.
There it fails on 0.3.1 too: the ratios were 3.2 and 3.3, against 4.0, 4.2 and 3.2.

A token cannot be narrowed, because a revoked token's name is not reused. The check gave the same texts to a new, narrower token.

**The fix of a marker's cast (198d85c8) covers its kind.** A view's constant can still have a literal's position, length and text. But the plan had the literal's own cast at that position in each
form that was inspected, even to INTEGER, so another cast is a disagreement, and the literal is no hole. With parameters, the tree and the plan come from the same printed text.

Wrong guess: that an integer literal beside an INTEGER column has no cast, so that a view's `AND 1` would make it a BOOLEAN, which passes the proof for 1.
Not tested: a read of a slice that fails and later succeeds, which takes 5 minutes without a replica. A scan then repeats its statement on the same slice.
