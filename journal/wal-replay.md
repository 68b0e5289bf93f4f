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

The list is in `crates/engine/src/replay.rs`. 3,000 generated programs of five transactions, with up to 14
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
