# Long statements inside dbt's transactions

## Problem

dbt wraps each model in `BEGIN`, so its `CREATE TABLE AS` stayed in the main engine, where a changed catalog blocks checkpoints. Overlapping models kept them blocked for the whole run.
Beside 150,000 rows/s, each fork took longer than the last, until the gateway cancelled every running model.

## Result

150,000 appended rows/s into 120 tables, and 5,000 upserted rows/s. The models read appended tables, and then sleep. The cluster and the clients share three cores of a machine with a load of over 100.
0.3.1 ran once for each load, so the runs are not fully alternated.

| Load | 0.3.1 | Now |
| --- | --- | --- |
| Eight models of 50 to 80 s, on four threads | 4 built, 5 forks | 8 built and no fork, in three runs |
| Longest time between their snapshots | 13.5 s, while models were cancelled | 14.4 s (with the wait of 3 s, below), 15.2 s, 11.7 s |
| One 15-minute model | Cancelled after 107 s | Still running when the gateway was killed after 845 s |
| `ADD COLUMN` on another table beside it | Failed | 0.3 s |
| Longest time between snapshots | 12.4 s until the cancellation | 16.2 s |
| Gap in appends at a failover | 7.4 s | 1.9 s |
| Upserted rows/s | 4,045 | 5,000 |

Two runs miss the limit of 15 s. Neither had a fork, and their logs were not kept. In the run that has logs, no seal waited for a transaction, and the apply before the cut varied from 0.25 to 2.3 s.
So the shared cores are the likely cause, which a run on idle cores has yet to confirm. Without the upserts, and with models that read no table, snapshots were at most 11 s apart.

## Options

Only the chosen one was built.

| Option | Verdict |
| --- | --- |
| The dbt plugin runs the statement with autocommit | The table would be visible, and would outlast a rollback. Other tools would gain nothing |
| Run every first statement in a second engine | Each small model would wait for a seal and a process |
| Restart it there when a seal meets it, as with autocommit | Chosen |
| Serve later reads from the same snapshot in the second engine | A post-hook typically joins the new table with others, and that engine lacks the new table |
| Let later statements read the newer state | It would break snapshot isolation without an error |
| Conflict if a later statement reads anything that has changed | Chosen. The retry would conflict forever, so that statement is not moved again |

Two things are newer than the snapshot without a conflict: catalog functions, which dbt calls in every model while its other threads create tables, and `now()`.
Views and macros are compared by name, since a rule for any change of the catalog would fail every incremental model beside a view model.

## Costs and limits

- A moved model loses the work that it has done, which is at most a seal interval and 2 s.
- A seal waits up to 4 s for explicit transactions. With a wait until the model's age of 3 s, snapshots were 14.4 s apart, too near the limit of 15. It is now 2 s.
- The result is copied in one transaction, not staged. A very large one blocks checkpoints for that long.
- A contract creates its table first and inserts second, so it does not move. Neither does a model after a pre-hook in its transaction, or in a session with settings.
- Eight second engines run at once. A further model waits for a minute, and then runs in the main engine.
