# What may be acknowledged on the WAL, and what a statement reads

## Problem

0.1.0 acknowledged every statement once its WAL was in the log. DuckDB's WAL stores an `ALTER` as its parsed
form and runs it again, on a connection without the session's search path, time zone or variables. A failover
then failed for good (`ALTER ... TYPE` to a named type) or changed acknowledged values (`DEFAULT uuid()`).

## Options

| Option | Result |
| --- | --- |
| Refuse the known failures | Rejected on paper: it is the deny-list that caused the faults |
| Run a whole seal after an unlisted commit | Not needed. A file record in the log is the whole difference of the files, so commit, checkpoint and one capture give a recovery without that WAL. No snapshot, Raft entry or new format is involved |
| **Commit, checkpoint, open the file, capture** | Chosen. `capture_lock` keeps every other capture out meanwhile |

The list is in `crates/engine/src/writer/replay.rs`. 3,000 generated programs of five transactions, with up to 14
statements each, replayed with equal catalogs, rows and row ids. They included tables with indexes, triggers,
foreign keys and owned sequences. DDL on such tables is still unlisted, because `ALTER` binds their expressions
again under another search path.

A wrong start: the first 2,900 programs also showed no difference, but proved little. In DuckDB 2.0 a binder error
aborts the transaction, so most transactions of several statements never committed. The test now drops the
failing statement and runs the rest again. For the same reason any failed statement now fails an explicit
transaction on the gateway.

`CREATE ... IF NOT EXISTS` of an existing object and `DROP ... IF EXISTS` of a missing one write no entry. They are
listed, since each job may run them at its start.

## Two wrong guesses, both found by the differential test

**"Row changes always replay exactly."** `ValidityColumnData::UpdateWithBase` asks the *last* segment of a vector
whether NULL is stored among the values. If a replay has appended rows to a checkpointed `DICT_FSST` segment, an
update from NULL to a string looks like no change and is dropped. A replay appends to a checkpointed row group if
the table has an explicit index, which is unbound then, or a key in a file older than version 2.0.

| Fix | Cost |
| --- | --- |
| Turn `DICT_FSST` off | Files of 0.1.0 keep their segments, so it fixes nothing for them |
| `debug_force_update_to_del_and_insert` | Not tried. From the source: it moves rows, fails on referenced rows, and old formats never vacuum a keyed table |
| Checkpoint only if the last checkpointed vector has a NULL | Not built. It needs that boundary for each table, across recoveries. It is the next step if the chosen rule costs too much |
| **Checkpoint every in-place update of a nullable string column of such a table** | Chosen. Keyed tables without an explicit index, in files of version 2.0 or before 1.3, stay on the WAL |

A replay also skips an update whose value *equals* the stored one, and may see another stored value than the
statement did. `'30 days'` then comes back as `'1 month'`, so an in-place update of an `INTERVAL` column is
checkpointed too. The same holds for the sign of a floating-point zero, which has its own section below.

**"A checkpoint that succeeds can be opened."** A `COMMENT` on a table whose generated column calls a macro can
record a dependency in an order that DuckDB cannot load. So each checkpointed commit is opened in a second
instance before it is logged, and the guard refuses the known forms with a clear error.

## Waiting for the other transactions

Admission pauses only while every other transaction is younger than 750 ms, so a long one delays no other table.
Transactions that wait for the committer's locks are cancelled and retried. Of two committers the younger gives
way. After 5 s the commit fails and names the oldest transaction.

## Sequences

DuckDB logs a counter only with a commit, so a value that a rolled-back transaction had returned came again after
a failover. Calling `nextval` on a second connection logs the counter, but makes a single writer count 1, 3, 5.
`setval` to the current counter leaves no gap, but would undo a concurrent `nextval`. The gateway uses `setval`
if it can exclude the other users of sequences within 100 ms, and `nextval` otherwise.

## Reading a prefix

The engine gets an append later than the log does. Applying the backlog before `BEGIN` was not enough: a later
statement, or another table's later append, could commit before the snapshot. Blocking all commits for the whole
apply would have been simplest. Instead the backlog is applied without a lock first. Then, under the order locks
of the tables that are read, only the appends below those tables' newest commit are applied, which is usually
none. `immediate_transaction_mode` makes `BEGIN` take the snapshot. The order locks replaced the apply locks, and
also keep an insert from committing between a tail and its rewrite. Without them 11 of 600 simulation seeds
failed; with them 0 of 1,500.

A statement is planned again if the catalog changed between its plan and its snapshot, and is retried if it then
uses more tables. A retried script first gets its settings and variables back, since a rollback keeps a `USE`.

## Kinds that left the list

Hand-written cases with a failover before the seal found two listed kinds whose replay halted the gateway. The generator had no session state, and never
commented on a column that a view gained later.

- A comment on a view's column. The replay knows only the columns that the view had when it was last stored.
- An `ALTER` of a table with a generated column, a check or a default that calls a function. The replay binds these without the session's variables and temporary
  macros. Unlisting only generated columns was a wrong guess: `DROP COLUMN` also failed on a table with a check and a default.

## The sign of a zero

DuckDB skips an equal value only while its vector has no other update. So `SET x = 5; SET x = -0.0` in one transaction stores -0.0 over 0.0, and its replay does not.

| Option | Result |
| --- | --- |
| Checkpoint each update of a `DOUBLE` | Rejected on paper: it ends fast upserts |
| Checkpoint if the column has a -0.0 before or after | Rejected on paper: two scans of the column for each update |
| Change the WAL while DuckDB writes it | Rejected on paper: DuckDB rolls back to sizes that it has computed |
| **Before a recovery, insert a copy without zeros before each such entry** | Chosen. The copy creates the vector's update, so the entry is not skipped. A commit pays nothing; a recovery reads the WAL once more, and rewrites it if an update wrote a zero |

A read-only engine cannot rewrite its WAL, so a long query waits for a snapshot without one.

## State that no commit logs

- DuckDB refreshes a view's columns whenever a query binds it. After a failover, a dropped column and its comment were listed again. A new engine now binds
  every view once, before its catalog is first read or checkpointed.
- The gateway skipped a counter that it had logged before, although a committed `setval` had since moved it back. Each `setval` now invalidates the logged counters.

## What it costs

0.1.0 against the commit with I13 to I15, on 32 quiet cores: three alternated freight runs of 60 s and 1,200 refreshes, without violations. Times in ms.

| | 0.1.0 | With I13 to I15 |
| --- | --- | --- |
| Refresh p50 | 76, 185, 93 | 72, 95, 93 |
| Refresh p99 | 150, 474, 141 | 117, 146, 138 |
| Refresh p99 over the floor's | 1.00, 1.08, 1.07 | 1.11, 1.08, 1.08 |
| Acknowledgment p99 | 20.8, 79.6, 22.6 | 17.2, 25.5, 24.8 |

The host was busy during the second pair, whose 25.5 ms misses the limit of 25 ms.

## Two differences that are DuckDB's own

A model's review compared the gateway's engine with its forked snapshots after 240 random transactions on 19 column types, with and without
the merge of a fork's updates. With the merge, 10 runs had no difference. Four of the five that had one were traced to rows, and first looked like replay faults.
Embedded DuckDB 2.0.1 shows both:

- A checkpoint can store `-nan` as `nan`.
- With storage version 1.2, an update of a `UNION` column of a keyed table, whose checkpointed values are all NULL, reads as NULL in the engine. The snapshot has the new value.

## Extended row groups and hidden values

A model's generator with larger tables found that 52 of 309 programs differed after a replay under the rules above. The earlier one had 20 rows, no structs, and no rollback after a replay.
The differences had three causes in DuckDB, and each now has a rule.

| Cause | Rule | Bugs |
| --- | --- | --- |
| A row group with new rows after compressed ones is misread until a checkpoint | Checkpoint `ADD COLUMN`, `DROP COLUMN`, each replay, and struct inserts into indexed tables of old formats | [updates](bugs/replay-drops-updates-after-add-column.md), [seals](bugs/seal-shifts-structs-after-add-column.md), [failovers](bugs/failover-shifts-structs-of-indexed-table.md), [old formats](bugs/old-format-shifts-structs-of-keyed-table.md) |
| An update is skipped if it equals the value under a NULL | Checkpoint each replay, and each transaction that updates its own bulk load | [rollbacks](bugs/rollback-after-failover-zeroes-values.md), [loads](bugs/replay-invents-values-after-bulk-load.md) |
| A replayed column comment binds the table's expressions | Replay without the comments of partitions | [halts](bugs/partition-comments-halt-failover.md) |

"With storage version 1.2, an update of a `UNION` column reads as NULL", above, has the trigger of the first cause, and such an update is now checkpointed.

The checkpoint of `DROP COLUMN` first stored a view's old column list. If a query then refreshed that list and nothing was written, the next snapshot still listed the old columns in its catalog, until a reader
queried the view or any write followed. That checkpoint now [binds the table's views first](bugs/snapshot-lists-a-views-dropped-column.md).

### What the added checkpoints cost

0.3.0 against these rules, three alternated runs on 32 cores at a load average of 127 to 164, so differences below a factor of two are noise. The table has 3 million keyed rows, and an upsert has 1,000. Times in ms.

| | 0.3.0 | With the rules |
| --- | --- | --- |
| Takeover after 50 upserts of recent keys | 611, 754, 284 | 812, 693, 572 |
| Takeover after 50 upserts of uniform keys | 3,960, 5,565, 3,053 | 4,098, 4,098, 3,926 |
| The first write after that takeover | 81, 183, 121 | 39, 105, 90 |
| One upsert of uniform keys, median of 50 | 167, 258, 137 | 176, 179, 133 |
| A script of two updates, median of 50 | 39, 79, 53 | 53, 59, 43 |
| `ADD COLUMN`, median of 5 | 86, 156, 89 | 153, 175, 142 |
| A script that loads and updates 700,000 rows | 230, 316, 134 | 182, 185, 144 |
| One row into 1 million keyed rows with a struct, version 1.5, median of 30 | 46, 73, 40 | 107, 68, 81 |

The larger cost is availability: each newly checkpointed change fails beside a transaction that stays open for 5 s. In the tester's ALTER-heavy programs, checkpointed commits rose from 409 to 797.
The dbt builds of tests/clients/test_dbt.py pass. A build whose `on_schema_change` alters a table beside a long model was not measured.

### What the checker found afterwards

`tests/replay` has that generator, on a real cluster. It also compares with an in-memory DuckDB, because a gateway and its snapshot can be wrong in the same way. It runs one transaction at a time.

| Run | Programs | With a difference |
| --- | --- | --- |
| Cluster, 0.3.0, version 2.0, seeds from 0 | 20 | 2 (seeds 1 and 4, now in `make test`) |
| Cluster, seeds from 100, each in the version that it draws | 72 | 0 |
| Cluster, seeds from 400 in version 1.5, and from 500 in version 1.2 | 9 and 10 | 0 |
| Cluster, full row groups, seeds 300 to 311 | 12 | 0 |
| The tester's embedded runner, with interleaved transactions and the rules written again in Python: seeds from 30000, and 8723, 14518, 400, 569, 105, 143, 1715 and 3665 | 394 | 0 |

The 103 programs on a cluster had 316 forks, 190 failovers and 254 seals. One more, seed 110, stopped at a statement that was invalid for its table, an error that the runner now expects.
The goal was 3,000 programs. An earlier embedded run of 35 minutes hung without its counts, possibly because the machine's disk was full meanwhile, and is not counted.
The embedded runner no longer reads between a commit and its own checkpoint, where the gateway admits no statement. Two of the tester's four remaining differences were there.
