# Long statements inside dbt's transactions

## Problem

dbt wraps each model in `BEGIN`, so its `CREATE TABLE AS` stayed in the main engine, where a changed catalog blocks checkpoints. Overlapping models kept them blocked for the whole run.
Beside 150,000 rows/s, each fork took longer than the last, until the gateway cancelled every running model.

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
