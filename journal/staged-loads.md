# Staged loads

## Problem

A spooled load was committed in one DuckDB transaction. A committed upsert keeps its share of the
checkpoint lock until every older transaction has ended, so beside upserts DuckDB refused each
checkpoint during that commit. In the mixed benchmark, 5 snapshots carried a WAL on tmpfs, and the next
checkpoint took 5.6 s. With all replicas on one disk, the WAL reached `--wal-limit` and the load of 100
million rows was cancelled.

## Options

DuckDB 2.0.1 cannot move row groups between tables, or a table between schemas. Rows that are committed
to a table are visible to stock readers. So rows that are committed in steps must be in another table of
the same schema, which then takes the target's place or joins its view.

| Option | Result |
| --- | --- |
| **Staging table, then a rename or a new partition** | Chosen |
| **For a plain table, copy its rows to the staging table too** | Chosen while the table has no more rows than the load, which at most doubles the work. Up to ten times the rows are copied only after the WAL limit has cancelled the single transaction: without upserts that copy would be wasted |
| Staging table, then `INSERT ... SELECT` into the target | Not built. The last transaction is still proportional to the load |
| Partition a large plain table by itself, and merge it back later | Not built. `CREATE INDEX` and `rowid` would fail after a load that works today, and readers would see a view |
| **Rebuild a keyed table** | Chosen later, unless it has foreign keys. The fear was that each checkpoint would write the growing index. With ascending keys, the longest took 1.2 s ([figures](careless-jobs.md#what-two-changes-gain-by-themselves)) |
| Start in one transaction, and stage after the first refused checkpoint | Not built. That seal would wait for the rollback of up to 10 s of rows, whose pages were already uploaded |
| Delay upserts during the commit | Not built. It is the stall that the gateway exists to avoid |

## Decisions

**A step holds the commit gate** instead of being an ordinary transaction. A seal waits only 750 ms for
an ordinary one, so a slower step would still make DuckDB refuse the checkpoint. The price is that a seal
waits for one step. Uploads are awaited outside the gate, one step behind.

**The order of a plain table's rows.** Its existing rows are copied first, so that each writer's order
holds. Rows that arrive later follow the load's, and are found by their position. Row ids would be
wrong, because checkpoints change them. Positions are stable under inserts, with one exception: a
rewrite of the table's last rows can commit after a concurrent insert. So the gateway forgets the
table's tail whenever it counts the rows. Any other write starts the load again.

**The definition.** The `CREATE TABLE` text of `duckdb_tables()` loses collations inside nested types,
and DuckDB cannot always parse it (`CHECK (t.a > 0)` under another name). So the copy of a plain table
comes from `CREATE TABLE AS ... LIMIT 0` and `ALTER`, and the two texts must then be equal. A table
with any entry in `duckdb_dependencies()` is not rebuilt.

**New tables.** The last transaction runs the original write without rows, and then replaces the empty
table. `OR REPLACE` of a partitioned table, name conflicts and the name's spelling need no second
implementation that way.

**Open inserts** into the old table or the old newest partition conflict. That is tracked apart from
redefinitions, because a long query that reads the table must not fail after an append.

**Redefinitions.** The first version started again whenever the catalog recorded a redefinition of the
target. `DROP TABLE IF EXISTS` of a missing table counts as one of every table, so a job that repeated it
sent a load back to one transaction. Now the last transaction checks the target itself. A load that has
copied rows still starts again, because nothing cheap proves that those rows are unchanged.

## Result

The mixed benchmark, one run in each row, on 16 cores of a shared 32-core AMD EPYC VM. The rows are not
an alternated comparison: the machine's other cores had the stated load averages.

| | Load average | Load of 100 million rows, s | Snapshots with a WAL | Longest checkpoint, s | Longest seal interval, s | Acknowledgment p99, ms | Acknowledgment-to-visible p99, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| One transaction, tmpfs | 10 to 20 | 72 | 5 | 5.6 | 10.7 | 18 | 13.0 |
| Staged, tmpfs | 34 to 40 | 81 | 0 | 2.9 | 10.7 | 17 | 13.3 |
| Staged, tmpfs | 100 to 126 | 114 | 0 | 3.0 | 11.0 | 26 | 13.4 |
| One transaction, disk, cores shared with other work | | Cancelled | | 14.4 | 26.1 | 99 | 25.2 |
| Staged, disk, 4 minutes | 41 to 55 | 119 | 0 | 2.5 | 11.0 | 45 | 12.9 |

The guess that the checkpoint after the load caused the miss of the 13 s target was wrong, or not the
whole cause: that checkpoint is gone, and the miss is not. An ordinary seal takes 2.6 s from its cut to
visibility at the median and 3.6 s at p90, of which the checkpoint of the 120 small tables is 1.8 and 2.4 s.
A seal also waits for the step in progress, up to 0.6 s in that run and 1.1 s on the disk. Not starting a
step just before a seal would remove that wait. It was not built.

Alone, the steps cost nothing measurable. The commit of 30 million rows into a new table, three alternated
runs, took 15.2, 15.1 and 14.5 s in one transaction and 13.2, 15.2 and 13.3 s staged, with 245 row groups each.

With the check for updates and deletes of the copied rows removed, the simulation failed in 5 of 300 seeds.
