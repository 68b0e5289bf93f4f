# Design journal

Each entry records one decision or one set of runs: the problem, the options tried, their figures, and what failed. An entry describes the code of its time, so its commands and defaults may have changed since.
The [manual](../README.md#documentation) describes the product as it is now. The [bug journal](bugs/README.md) has one entry for each bug.

## Dashboards and the query service

| Entry | Decision |
| --- | --- |
| [query-service](query-service.md) | Run one warm engine process for each snapshot, and warm a snapshot before it is published |
| [query-analysis](query-analysis.md) | Analyse DuckDB's bound plan, in types that reject anything unknown |
| [plan-cache](plan-cache.md) | Keep bound plans with holes that a volatile marker proves, and evaluate a sliding bound once an hour |
| [row-group-fingerprints](row-group-fingerprints.md) | Identify a row group by a hash of its content, from an exact parser of DuckDB's metadata |
| [slices](slices.md) | Let long-lived engines read chosen row groups through a small DuckDB file that the mount serves |
| [short-scans](short-scans.md) | Run row lists, lookups and short windows on slices, and narrow a row list's window |
| [partial-results](partial-results.md) | Keep partial aggregates of row groups, and scan only new rows and the edges of a window |
| [shared-scan](shared-scan.md) | Scan a row group once for all templates, with DuckDB's expressions for each distinct value and native cubes |
| [native-cells](native-cells.md) | Merge cells in the service, keep edges as rows, and maintain both before each publication |
| [final-statements](final-statements.md) | Finish a panel in a prepared statement that reads only its inputs; the gain of each part of the refresh path |
| [reuse-elsewhere](reuse-elsewhere.md) | What 0.3.0 costs the queries that gain nothing from reuse |
| [time-zone-rewrites](time-zone-rewrites.md) | Convert a filter's bound to stored values, instead of converting each row |
| [shared-work](shared-work.md) | Forward a query to two owners, and copy partial results on demand |
| [query-admission](query-admission.md) | Queue queries fairly between tokens, and move unread results to disk |
| [overload-latency](overload-latency.md) | Run bulk engines under `SCHED_IDLE`, and add slots while cores are idle |
| [untracked-memory](untracked-memory.md) | Lower `RLIMIT_DATA` of an engine above its budget, and refuse allocations above a ceiling, so that one statement fails instead of the engine |
| [statement-visibility](statement-visibility.md) | Services push their statements and counts to the metadata nodes |
| [postgres-protocol](postgres-protocol.md) | Serve BI tools over the PostgreSQL protocol |
| [postgres-catalog](postgres-catalog.md) | Keep `pg_catalog` as Arrow rows in the service, and send them with each catalog query |
| [postgres-values](postgres-values.md) | Find a parameter's type by describing a probe query, only where that matters |

## Mounts and reads

| Entry | Decision |
| --- | --- |
| [kernel-page-cache](kernel-page-cache.md) | Give each snapshot a new inode. Recycling inodes was unsafe |
| [read-ahead](read-ahead.md) | Read ahead by column, using DuckDB's metadata |
| [page-deltas](page-deltas.md) | Prefetch only the columns in use, as deltas against older blocks |
| [peer-distribution](peer-distribution.md) | Mounts pass new pages to each other, in 16 trees with a fan-out of 4 |
| [publication-readiness](publication-readiness.md) | Publish a snapshot when the query hosts are ready, within a deadline |
| [mount-memory](mount-memory.md) | Use one malloc arena, and grow the cache in steps |
| [http-readers](http-readers.md) | Serve the snapshot that `If-Match` names |
| [paused-clients](paused-clients.md) | Set no `TCP_USER_TIMEOUT` on client ports, so that a paused download survives |
| [shared-reader](shared-reader.md) | Share one DuckDB instance for each snapshot among a process's threads |

## Writes

| Entry | Decision |
| --- | --- |
| [append-path](append-path.md) | Acknowledge simple appends from the log, before DuckDB applies them |
| [transaction-applies](transaction-applies.md) | Begin a transaction without the appends of busy tables, and read them from private copies |
| [repeated-keys](repeated-keys.md) | Refuse an upsert that repeats a key, and store one whole source row in a MERGE |
| [reported-faults](reported-faults.md) | Avoid the faults of DuckDB that public reports describe, only in the statements that trigger them |
| [table-descriptions](table-descriptions.md) | Describe a simple table from the plan of an UPDATE, without the catalog functions |
| [long-models](long-models.md) | Move the long first statement of a transaction to a second engine, and let later reads of changed tables conflict |
| [append-types](append-types.md) | Admit to the append path only rows that DuckDB cannot refuse later |
| [upserts](upserts.md) | Buffer the engine's WAL writes, and send 1 MiB at a time |
| [wal-replay](wal-replay.md) | Checkpoint a change that DuckDB cannot replay exactly, before acknowledging it |
| [guard-analysis](guard-analysis.md) | Refuse a statement that cannot be analysed, or assume its worst case |
| [limited-tokens](limited-tokens.md) | Check a token's tables wherever a plan is made |
| [named-types](named-types.md) | Bind constraints and indexes with the schemas of their table's dependencies |
| [statement-memory](statement-memory.md) | Move large queries to engines of their own, and repeat a statement that failed cheaply |
| [crashing-statements](crashing-statements.md) | Refuse a statement that has crashed the engine, also after a failover |
| [staged-loads](staged-loads.md) | Fill a staging table in short transactions, and then attach it |
| [file-loading](file-loading.md) | Parse uploaded files in separate processes |
| [rolling-partitions](rolling-partitions.md) | Keep a large table as a view over several tables |
| [engine-interface](engine-interface.md) | Link DuckDB's official library instead of compiling it |
| [gateway-memory](gateway-memory.md) | Call `malloc_trim` periodically, with at most 16 arenas |

## Seals and failovers

| Entry | Decision |
| --- | --- |
| [seal-stages](seal-stages.md) | Make the seal a state machine with a pure transition function |
| [seal-to-visible](seal-to-visible.md) | Keep the vacuum and late checkpoints out of the time from a cut to its snapshot |
| [seal-stall](seal-stall.md) | Shorten the pause of statements with intermediate checkpoints |
| [seal-deadline](seal-deadline.md) | Apply the backlog before the cut, and adapt its limit to the seal's duration |
| [seals-and-open-transactions](seals-and-open-transactions.md) | Checkpoint a fork when a transaction blocks the main engine |
| [checkpoints-and-vacuum](checkpoints-and-vacuum.md) | Rewrite a table's small row groups with the append that fills one, and give the vacuum a time budget |
| [recovery-time](recovery-time.md) | Keep what a takeover reads in the standby's memory |
| [repeated-failovers](repeated-failovers.md) | Save an overdue seal's progress in steps |
| [starved-statements](starved-statements.md) | Keep the backlog small around an overdue seal, and admit writes that need a checkpoint first after a pause |
| [halt-and-log-repair](halt-and-log-repair.md) | Halt instead of skipping a record, and repair the open log segment without a gateway |
| [log-congestion](log-congestion.md) | Double the timeout and halve the batches on a congested link |
| [log-rolls-without-metadata](log-rolls-without-metadata.md) | Confirm the metadata quorum before ending a log segment |

## Clients

| Entry | Decision |
| --- | --- |
| [sessions](sessions.md) | Bind state to a session id, not to a TCP connection |
| [session-keys-and-fences](session-keys-and-fences.md) | Keep a session's record until it is closed, and fence running attempts before checking a key |
| [flight-transactions](flight-transactions.md) | Infer the transaction of an ADBC ingest, which sends no id |
| [write-outcomes](write-outcomes.md) | Send a reason code and the write's outcome with each error |
| [repeated-writes](repeated-writes.md) | Refuse an expired key, a request that does not name a clone, and a proxied write without a key |
| [http-parameters](http-parameters.md) | Type an array or object by a cast or by one column, and refuse every other use |
| [result-values](result-values.md) | Export values without loss, and convert them to standard types in the engine |
| [python-connection](python-connection.md) | Route each statement between a local DuckDB and the gateway by its syntax tree |
| [connect-splits](connect-splits.md) | Split a statement between them only where that gives DuckDB's result |
| [dbt-threads](dbt-threads.md) | Run a microbatch model's batches one at a time |
| [slow-interfaces](slow-interfaces.md) | Overlap the reading, sending and inserting of large loads |

## Storage and operations

| Entry | Decision |
| --- | --- |
| [format-level](format-level.md) | Store the format level as the version of Raft's records, and let gateways and storage nodes declare theirs |
| [compaction-policy](compaction-policy.md) | Merge a layer when it has at most four times the entries of the newer ones |
| [serving-cost](serving-cost.md) | Cut the system calls and wake-ups for each served page |
| [raft-startup-check](raft-startup-check.md) | A metadata node asks its peers after every start, before it votes |
| [metadata-leader-load](metadata-leader-load.md) | Version the peer list, and reuse a recent confirmation of leadership |
| [backup-format](backup-format.md) | Store packs of pages, a table for each range, and a manifest |
| [backup-pruning](backup-pruning.md) | A backup and a prune each write their intent, and then read the other's |
| [bulk-transfers](bulk-transfers.md) | Fix the slow steps of import, export and restore that only a large file showed |
| [table-restore](table-restore.md) | Copy the old rows in a second engine, and replace the table in one transaction |
| [dropping-databases](dropping-databases.md) | Revoke the leases, and free the pages once they have expired |
| [verification](verification.md) | Verify the digests of all snapshots in one scan of the index |
| [status-page](status-page.md) | Each process reports to the metadata nodes, so any one can show the whole cluster |
| [cluster-health](cluster-health.md) | Derive `status`, the page and the alerts from one list of problems |

## Tests

| Entry | Decision |
| --- | --- |
| [test-speed](test-speed.md) | Overlap the builds, and run the Python tests on 24 pinned workers |
| [simulation](simulation.md) | Simulate each process in a paused runtime of its own, under one scheduler |
| [history-checker](history-checker.md) | Check the promises on real processes under faults, and test the checker with planted bugs |
| [rolling-upgrade](rolling-upgrade.md) | Rename the old installation instead of replacing its files, and check the upgrade with every client |
| [independent-check-refresh](independent-check-refresh.md) | The independent check of the plan cache, cells, shared scans and slices: its cases, its two findings and the changed tests |
| [promise-check-0.3.1](promise-check-0.3.1.md) | The checks of release 0.3.1, and what its fixes cost |
| [promise-check-0.3.0](promise-check-0.3.0.md) | The independent check of release 0.3.0: its rounds, experiments and findings |
| [contradictions](contradictions.md) | Settle each disagreement between the documents of 0.3.0 for the stronger promise |
| [differential-test](differential-test.md) | Generate SQL from embedded DuckDB's catalog, and compare the gateway with it |
| [reuse-differential](reuse-differential.md) | Compare reused answers exactly with embedded DuckDB on the same snapshot |
| [restored-tests](restored-tests.md) | Restore each loosened test, or replace it with one that asserts no speed |
| [independent-check-writes](independent-check-writes.md) | Read each new mechanism of the write path against its invariant, and build the case that it misses |
| [changed-tests](changed-tests.md) | Check each changed test independently, and reopen what remains of fixed bugs |
| [request-fuzzing](request-fuzzing.md) | Fuzz a running cluster with raw protocol messages |

## Measurements

| Entry | Subject |
| --- | --- |
| [panels-mix](panels-mix.md) | Benchmark long-window dashboards on tables of their own, with history at the live rate |
| [baseline](baseline.md) | Measure later work against the first untuned code |
| [floor](floor.md) | Compare reads with a local copy that follows every snapshot |
| [separate-machines](separate-machines.md) | The bottlenecks on separate machines, in the order found |
| [dashboard-runs](dashboard-runs.md) | Runs of one host's dashboards at 40 GB |
| [target-load](target-load.md) | Runs of the target load, faults and capacity on 60 hosts |
| [target-load-0.3.0](target-load-0.3.0.md) | The same for release 0.3.0, with long-window dashboards |
| [time-profile](time-profile.md) | Each phase of that load beside its hardware limit: its tail, and what the machines did meanwhile |
| [refresh-path-profile](refresh-path-profile.md) | Where the time goes on the new refresh path |
| [careless-jobs](careless-jobs.md) | Runs of the freight load beside an interfering job |
| [soak](soak.md) | Hours of load with faults |
| [measurements-0.1.0](measurements-0.1.0.md) | The figures of release 0.1.0 |
| [measurements-0.2.0](measurements-0.2.0.md) | The figures of release 0.2.0 |
