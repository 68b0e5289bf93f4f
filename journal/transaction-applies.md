# What a transaction applies when it begins

## Problem

DuckDB shows a transaction nothing that commits after its `BEGIN`, and the later statements of an explicit transaction are unknown. So it applied every table's backlog first.
Beside ingest, each dbt model then waited for that apply, and its commit sent the applied rows to storage a second time, as WAL. Appends that are encoded outside the engine would gain nothing either, because some transaction would always apply them first.

## Result

150,000 rows/s into 120 tables, and a `CREATE TABLE AS` and a rename in one transaction every 2 s, for 30 s. The cluster and the clients share three cores of a busy machine. Three alternated runs:

| | Median transaction, ms | Slowest, ms | Uploaded pages, MB |
| --- | --- | --- | --- |
| 0.3.1 | 476, 355, 259 | 1,047, 788, 828 | 658, 661, 666 |
| Skipping busy tables | 77, 47, 53 | 682, 505, 494 | 284, 268, 273 |

The slowest transactions wait for a checkpoint.

## Options for a later statement on a skipped table

Only the chosen one was built.

| Option | Verdict |
| --- | --- |
| Conflict on any use | Each report that reads two busy tables in turn would fail |
| Begin again with a newer snapshot | It changes what the transaction sees of every other table, and cannot keep its writes |
| Private copies for reads, a conflict for changes | Chosen |
| The transaction commits its copies with the progress rows, in place of an apply | It would allow changes. But a seal must apply the same rows, and an apply that meets the transaction's uncommitted `ALTER` or unique index is rejected, which halts the gateway |
| Keep the changed copies, and delete the applied rows in a second transaction | Two engine commits would have to be atomic in the log, across renames and tail rewrites |

## Which tables are skipped

The conflict is new for a program that appends, begins, and changes that table in its second statement. Three rules keep it rare:

- A table is skipped only if it gained rows before the last seal too. A change of a table with a running ingest conflicted already, unless no append fell between two statements.
- Up to 8 MiB, everything is applied. That takes tens of milliseconds, which is less than private copies can cost.
- After such a conflict, the table is applied again, and for a minute all others are, so the retry succeeds.

A job that has appended over 8 MiB since a seal, and to the same table before it, can still meet the conflict once.

## Found on the way

- dbt reads `information_schema` inside each model's transaction. The guard reported that as a read of unknown tables, which would have copied every skipped row. It now tells the catalog from computed table names. `estimated_size` omits skipped rows.
- DuckDB counts a transaction that has inserted and deleted copies as a writer. One that changes nothing else is rolled back. One with temporary objects commits under the commit lock, so that it cannot create a WAL during a seal.
- DuckDB refuses the copies of a table that another transaction has dropped or replaced. Copies from before the drop are deleted without an error, and the commit replays.

## Faults of the first version

An independent review found three:

- An insert took no copies, since it reads nothing. A later read then put them behind the transaction's own rows, so `last()` and `rowid` gave an older row. An insert now takes them too.
- The copies violated another transaction's uncommitted unique index, so a `SELECT` failed with a constraint error. That is now a conflict.
- A conflict stopped the skipping of one table, so a transaction that changed three tables conflicted three times.
