# Verifying every snapshot and every copy

**Problem.** An hour of retention is 360 snapshots. Checking each by itself would scan the index 360 times, and read every shared
page 360 times on each replica. At 8.4 million pages one scan takes seconds and one pass over the pages takes hours.

**Digests.** A digest is a sum over (key, checksum), and a page version is visible in a contiguous range of the retained snapshots.
So one scan adds each version's hash at the start of its range and subtracts it at the end, and a prefix sum gives every digest.

**Copies.** Fetching each copy would move three times the database over the network. The existing `CheckPages` request compared a
record only with its own XXH3, which says nothing about the checksum that derives from Raft. `VerifyPages` sends the references, and
the node decompresses and hashes its copy. 8.4 million pages of 16 bytes on three nodes took 28 s on a loaded machine.

**Races.** Pins keep the pages, but nothing pins a layer, so findings about one that compaction has replaced are discarded. The third
copy of a page may follow its seal, so missing copies are checked again for up to 5 s in all. A damaged copy is never checked again:
the read that finds it starts the repair, and a retry would hide a failing disk from the operator.

**Bytes that a pin holds** use the same ranges. `status` is polled, so that scan reads only the layers with changes after the oldest
pin and looks up the replaced versions in the rest. With the usual pins, a mount's floor, that is the newest layer or nothing.

# Checking the promises by reading

**Problem.** In 0.1.0, reading found nearly all defects and random faults almost none. So a model that had written none of the code listed P1 to P5 and
I13 to I20, read the new code for what each assumes, and tried each doubt as a client of a local cluster, with embedded DuckDB as the reference.

| Area | Tried | Found |
| --- | --- | --- |
| PostgreSQL sessions | Mixes of `USE`, `SET`, `SET LOCAL`, `RESET` and `DISCARD ALL`; cursors, savepoints, 10 spellings of a zone | Four wrong answers. `SET search_path` and `RESET ALL` did nothing after `USE`. `DISCARD ALL` kept variables for a pool's next client. A commit undid a `SET` that followed `SET LOCAL`. `UTC+2` had the opposite sign |
| PostgreSQL parameters | Undeclared and declared values of each kind | `price = $1` with an undeclared `1.54` matched 1.5, `id = $1` with `1.4` matched 1, and hexadecimal bytes matched nothing |
| Result cache | About 25 ways to reach a clock or a random number; sliced and dictionary parameters; a restore; a view replaced under a limited token | Nothing, except that `list_aggregate` with a computed `'reservoir_quantile'` is cached |
| Limited tokens on the query service | About 35 statements that reach another table, and `pg_catalog` | Nothing |
| Query service faults | A paused mount, a paused engine, a restart with open sessions, 300 abandoned cursors | A paused mount blocked every worker thread in the lease check's `fstat`: no statement timeout fired, and `/health` did not answer |
| Streamed results | A second cursor, an update, a seal and a failover beside a stream | Nothing |
| Python connection | 51 scripts of `CREATE TABLE AS`, frames and parameters | Only `typeof(?)` differs, in an `executemany` that mixes 32-bit and 64-bit integers |
| Forked seals | Two random runs of 300 s without retention: 147 forks, 44 failovers, 19 restores and 12 table restores, every snapshot compared, then `verify` | Nothing |
| Page deltas and prefetch | Read only: every path ends in the page's checksum | Nothing |

The session defects have one cause: the front end and DuckDB each held a copy of a setting. The front end now reads the search path back, and `DISCARD ALL` replaces the session.

**Wrong guesses.** A macro's default `now()` seemed to escape the determinism check, but DuckDB folds it when the macro is created. `recover` after a fork seemed to save
appends that the snapshot holds, but it starts above the cut. The first test of an INTERVAL update failed without a defect: plain DuckDB also skips
`'1 month'` to `'30 days'`, unless the vector has had another update. A rolled-back update gives it one that a replay lacks.

**Open.** `integer = ANY($1)` with an undeclared array is an error, because the array is bound as text. A limited token's call of a sequence through a macro is refused only after binding.

# The check before release 0.2.0

A second model that had written none of the code read forked seals, intermediate checkpoints, staged loads, long queries, row inserts, sessions and the query service.
Each doubt became a client of a local cluster, with embedded DuckDB or a model of the writes as the reference.

| Area | Tried | Found |
| --- | --- | --- |
| Long queries | 42 forms of `INSERT` and `CREATE TABLE AS`, of which a seal moved 36, staged and not: untyped NULLs, collations, named types, duplicate names, `WITH`, conflict clauses | A query of `information_schema` stored a row for its own result table, and other sessions listed that result as a database. Both engines now attach it `HIDDEN` |
| Table names | 113 spellings of a row insert, on a plain and a partitioned table, and 55 of a `DELETE` | DuckDB keeps the quotes of `main.'t'` in the name. On a partitioned table, an `INSERT` or `DELETE` that DuckDB refuses changed `t` |
| Staged loads beside other writers | Plain, partitioned and keyed targets for 120 s each: 225 loads of 0.5 to 0.9 million rows, appends that rewrite tails, slow inserts, deletes, open transactions and 20 failovers | Nothing, in 234 snapshots and as many gateway queries |
| Intermediate checkpoints | 200 s of appends, row inserts, updates and deletes: 64 checkpoints, and 21 kills, of which 7 at their crash point | Nothing in the final snapshot |
| A source that fails | ADBC and Python streams that raise or are interrupted in the middle, a failover during an upload, truncated HTTP bodies | Nothing: no partial rows |

**Gaps in the checkers.** The differential test reached neither staged loads nor the second engine. Every third program now runs with a staging threshold of one byte,
a seal interrupts generated queries, and `scripts/plant-bugs` has a bug for each. The history checker counted no intermediate checkpoint in any round, not even with seals every 10 s and without its blocking
job, so I removed that option again. One of its jobs nearly always has a transaction open, which is the likely cause. Only `tests/test_intermediate_checkpoints.py` and the run above cover them.

**A round that failed.** With `--fault-kind kill_children` alone (seed 5010), the active engine was killed about every 5 s on overloaded cores. No snapshot appeared for 96 s, and three calls raised
`OutcomeUnknownError`, because the Python package gives up after 8 ends of a term in one call. That is its bound for a crashing statement. No promise was violated, and the round was not repeated.

**Wrong guesses.** A transaction on a dropped database seemed able to fill the query cache of a new one with that name, but the new one's snapshot ids start higher. The first
generated long upserts differed in row order, which plain DuckDB does not keep for `INSERT OR REPLACE` either.

## The runs

All ran on a shared host of 32 cores. 81115b8 has the release's product code.

| Check | Commit | Result |
| --- | --- | --- |
| `scripts/plant-bugs` | ef729f1 | All 31 found. The lost comments of a staged load were found at seed 24, after the generator had gained comments on a load's target |
| `make simulate` | ef729f1 | No violation in 10,000 seeds with 186,441 faults |
| `make differential` | 81115b8 | No difference in 72 programs: 14,470 statements, 596 failovers, 332 staged loads, 105 long queries, 104 forked seals |
| The reproductions of 0.1.0's faults | 81115b8 | All 45 pass |
| `make history`, 30 jobs at 20,000 rows/s | 81115b8 | No violation in seeds 6020 to 6022: 179 faults, 70 snapshots, write gaps of up to 30 s |
| `make history`, full load | 81115b8 | No violation of P1 to P5 in 362 faults, but only 22 snapshots. **Four of six rounds failed**, because clients timed out |

| Seed | Load average | Faults | Result |
| --- | --- | --- | --- |
| 6000 | 110 to 220 | 57 | Two clients timed out. No snapshot for 105 s |
| 6001 | About 220 | 48 | Four clients timed out, and one session job had no write acknowledged. No snapshot for 130 s |
| 6002 | 120 to 220 | 49 | No violation |
| 9100, `--duration 120` | 120 to 140 | 74 | Four clients timed out. No snapshot for 127 s |
| 9101, crash points and engine kills | About 100 | 42 | No violation. It had failed before, and nothing was changed for it |
| 9100, repeated to separate overload from a livelock | 30 to 53 | 92 | Five clients failed. No snapshot for 136 s |

**Repeated failovers starved seals.** Overload makes it worse, but is not the only cause. In the last round the gateway recovered 7 times in 92 s, and each recovery took 2 to 10 s.
Appends are acknowledged in each term, so the next seal has more to apply, and no term lasted long enough for it. Statements wait for that seal, and passed their clients' timeout of 120 s.
It is no livelock: the first undisturbed term sealed after 35 s, and after about 60 s on overloaded cores. [repeated-failovers.md](repeated-failovers.md) has the cause, the change and the later runs.

**A test that failed by chance.** At a load average of 200, the session job with a temporary table had no write acknowledged in a round of 45 s. It was not stuck: the log shows its statement cancelled by each of the proxy's
dropped connections, 2 s apart on average. Each job now runs, with the drops continuing, until a write is acknowledged after the faults. A second model reviewed that change.

**Reopens.** No checker covers them by default, so these runs added `--engine-reopen-rows=1`.
History, 8 jobs at 4,000 rows/s, seeds 7100 to 7102: no violation of P1 to P5 in 143 faults and at least 96 reopens. **Seed 7100 failed**, because one call reached the Python package's bound of 8 ends of a term, as in seed 5010. No term ended at a reopen, and the seed then passed with 50 reopens, and without the option.
Differential: 6,237 statements, 303 failovers and at least 774 reopens. **3 of 32 programs differed** (7104, 7111, 7112), because DuckDB forgets `OWNED BY` at a reopen. All three pass with those statements replaced.
The 95 tests of sessions, staged loads, forked seals, intermediate checkpoints, long statements and replay state pass with the option. In 92 probes, a reopen changed only `start_value` in `duckdb_sequences()`, which becomes the counter.
