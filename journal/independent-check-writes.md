# Independent check of the write path

A model that wrote none of the code read each mechanism that was added after 0.3.1 against its invariant, and then built the cases that the code seemed to miss.
All bugs below but those of HTTP parameters were predicted from the code. No run with faults found one, but [one round failed](#an-unexplained-timeout) for an unknown reason.

## Bugs

| Mechanism | Case | Effect | State |
| --- | --- | --- | --- |
| [Repeated keys](repeated-keys.md) | `WITH m AS (DELETE FROM s RETURNING *) INSERT OR REPLACE INTO t FROM m` | **Lost rows.** The check ran the DELETE first, so the upsert stored nothing. An INSERT or UPDATE there applied twice | Fixed: such an upsert has no check |
| The same | `UPDATE ... FROM` with a repeated source row, on a keyed table with a struct in storage version 1.5 | **Wrong values** until the next checkpoint: 0 of 2,000 rows matched. The statement reinserts its rows, which its plan does not show (I13) | Fixed: it takes the checkpoint |
| The same | An upsert of several rows whose trigger has an `UPDATE ... FROM` | **Mixed rows**, as in 0.3.1: the upsert's check replaced the trigger's | Fixed: a statement has both |
| [Skipped appends](transaction-applies.md) | A transaction inserts into a skipped table, and then reads it | **Wrong order**: its own rows preceded earlier appends, so `last()` gave the older row | Fixed by its author |
| The same | A read beside another transaction's uncommitted unique index, and a retry that changes three tables | A constraint error from a SELECT, and three conflicts instead of one | Fixed by its author |
| [HTTP parameters](http-parameters.md) | `IN ?` with `[1.4]` for a BIGNUM, and `[1]` for a VARIANT | **Wrong matches** | Fixed: refused |
| The same | `ids = ?::JSON`, which the refusal suggested | DuckDB compares texts, as in 0.3.1 | The message and the manual now exclude it |
| [Intervals](reported-faults.md) | A write to a table with `+` in a CHECK, a default or a generated column | It fails without effect | [Open](bugs/interval-workaround-fails-stored-expressions.md) |

## A million expired keys

[Retained keys](repeated-writes.md) stay in the key table, so any job with its own keys reaches the limit in time. A file with a million of them was imported, and the active gateway was killed four times.
The table has the seconds until a write succeeded, on three cores of a machine with a load average of 60 to 80. The two builds ran one after the other, not alternately.

| Keys | As first written | In bulk |
| --- | --- | --- |
| None | 1.65 to 1.72, at a load average of 180 | 1.61 to 1.69 |
| One row each, as for an append | 3.3 to 3.5 | 2.1 to 2.4 |
| Four rows each, as for a statement with an extension | 6.0 to 6.3 | 3.0 to 3.1 |

Each expired key had moved from one B-tree to another, and each extension through a third. The maps are now built from sorted vectors, and an expired key's extension is dropped. The rest is reading and sorting the rows.
The commits of `connect` had keys without the prefix `random-`, which would have evicted the jobs' keys. The commands keep theirs, because their errors tell the user to repeat them.

## An intermittent failure

`test_replaced_gateway_begins_no_transaction` sends a request right after SIGSTOP. The signal wakes one thread, and the others run until that thread has been scheduled.
Under load, the gateway answered 3 of 150 such requests, and none of 150 once the harness waited for the stop. The test's own failure was not reproduced.

## An unexplained timeout

One round of the rolling upgrade from 0.3.1 (seed 9, 200 s) failed: `CREATE OR REPLACE TABLE` on a clone's gateway got no answer for 120 s. No other check failed.
That gateway ran the new release, had already acknowledged writes, and did not acquire its lease again. Other tests shared the round's three cores. The round discards that gateway's log, so it may have hung or exited.

- The same seed passed with the log kept and less load. That shows no fix.
- 1,549 such statements on a clone took at most 2.5 s each, beside seals, pauses of the engine and abandoned appends.

## Read and tried without a finding

| Mechanism | Cases |
| --- | --- |
| Table descriptions | Only read: the catalog versions around the lock, unbound indexes, triggers, partitions and nested schemas |
| Skipped appends | Views, table macros, computed names, SUMMARIZE, PIVOT, variables, USE, temporary shadows, sources of MERGE and UPDATE, 17 types under another zone and calendar, 700,000 own rows around the copies with a failover, and uncommitted DDL |
| [Long first statements](long-models.md) | 18 changes during the query, of nested views, macros, triggers, foreign keys and the target's columns. Each gave a conflict or a correct result, except that a replaced type is seen, as the manual says. Named types and collations survive in a temporary table |
| Both, under faults | Three writers append to three tables in turn, and four transactions check that they see a prefix with every acknowledged batch, and insert. In two runs with 22 kills and pauses, 288 transactions were right, and the final tables had each row once |
| History rounds | Seeds 7 and 8, with `--transaction-apply-limit=0`, 20 jobs and 20,000 rows/s: 116 faults, no violation. In the second, 212 applies were skipped, but no row was copied and no query moved, so the history checker covers neither |
| Keys | An upgrade, a failback and a second upgrade answer each retry as a duplicate. After a failback, an expired key counts as new again |
| Scripts that roll back | 48 combinations of a setting, a failure and earlier state |
| Writes in WITH | 10 spellings before an UPDATE, a MERGE and an upsert. After the fix, each that DuckDB accepts runs once |
| Proxies | 15 forms of statement, with an empty key and without one |
| Joined updates | 300,000 rows with repeated matches, also partitioned and after the transaction's own inserts, in two storage versions, with failovers |
| Loads | 51 cases of fractions and time ranges, and 66 forms in which users save one such file. One value with an exponent makes its column a DOUBLE, as documented |
| [Format level](format-level.md) | Only read. Nothing writes a format of level 2 yet but Raft |

## Limits that remain

- A term's key clock starts at its newest key. If no key follows an expired one, a restart makes it a duplicate again for the retention.
- A keyed `load` that is repeated after the retention stops at its first loaded file, and a new key would load that file again. Leave the loaded files out.
- A new `DECIMAL` column refuses a later file with more decimal places, but an ingest or an `INSERT` rounds to its scale, where the `DOUBLE` of 0.3.1 kept the value. The manual says so.
- A string in `IN ?` is cast as a literal is, so `"1.4"` matches the integer 1.
- `estimated_size` and `pragma_storage_info` omit skipped rows.
