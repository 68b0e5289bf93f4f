# Bug journal

Each file records one bug: who found it, how it showed, its cause, its fix or what was tried, the cost, and its test. An open bug's test is expected to fail, and its `Known issue` line stands in the [README](../../README.md#known-issues).
`Id` is the bug's name in the list that this round started from, or `new`. Rank 1 is lost or changed data, a wrong answer, a stopped database or a serious security hole; rank 2 is the same with a rarer trigger or a smaller effect, or another crash, hang or leak; rank 3 is a failed request or another broken promise.

## Open bugs without a test

Each has its line in the README. A test would take too long, or would depend on speed.

### A query service that pauses or is cut off: refusals in 2 of 8 rounds

Six services and their mounts had two cores each, in a private network namespace. Open-loop HTTP clients without retries ran at 70% of the highest rate without refusals, and left the affected service after 1 s. The table counts the other services' clients, over 8 rounds. Each failure was a refusal for overload.

| Event | Failed | Requests | Rounds with failures |
| --- | ---: | ---: | ---: |
| None | 0 | 128,870 | 0 |
| Add | 0 | 132,490 | 0 |
| Restart | 0 | 128,550 | 0 |
| Pause for 16 s | 1,101 | 138,380 | 2 |
| Cut off for 16 s | 102 | 139,285 | 1 |

- The machine's load average was 125 to 227, so the capacity drifted. The round with 842 of the pause's failures and all of the cut's was at about 88% when it was measured again, and the first three were probably below 70%. Answers were not compared.
- So this neither proves the failures at 70%, nor refutes the benchmark (12 hosts, 168 refreshes a second, incremental dashboards under ingest). No fix was tried, and there is no test: a refusal depends on speed.

### History seeds 9100 and 5010: three runs of three passed

[The runs](../promise-check-0.3.1.md#the-seeds-that-failed-on-8-cores) show no fix: a seed does not fix the interleaving, and journal/starved-statements.md has passes and failures of the same code. No test: it takes over 120 s and cannot be forced.

## Untried leads

Each comes from reading, or from one run. None has a test.

**Nodes and the log**

- If both gateways are cut off from only the metadata nodes for over 30 s, a storage node should now fence the active one, which used to go on acknowledging.
- Hundreds of misses of unavailable pages may delay a mount's healthy reads. A `Writer` that first reached 0.3.0 learns no database until it reconnects, and its header cannot tell a clone from a dropped database of that name.
- `statement cancel` at a reused address, and `table restore` or `import` near the space reserve.
- `recover` may fail if an unsealed WAL page is lost, and an unsettled page whose only holder is lost stays missing for 12 hours. With a lost index chunk, `restore` failed and `status` advised `recover`, which cannot cure it (seen once).
- `node remove` may wait while one full node lacks pages that it is assigned, although others have space (inferred from one run).
- A metadata node with an empty disk and a rotated token.
- A gateway's failure while two disks are still empty, a lost unsealed page that a seal then names, and an `apply_rejected` halt, for which no plain trigger is known.
- A node that changes its failure domain while its replica of an open log segment is in use.
- A takeover after two lost leases may choose a stale name. An older report of a process can replace a newer `Stopped` while a metadata peer hangs. A node that resumes from a pause may report `pages_lost` for one pass.

**Commits and restores**

- Any error of the vacuum's length query suspends the vacuum. A non-unique imported index whose rebuild fails or is interrupted is not built again.
- CHECK constraints and generated columns that DuckDB 1.4 or 1.5 evaluated differently, and a gateway's index keys after an `export` to an older DuckDB.
- After a restore that has lost its fences, a `Writer` without retries or a load from a pipe should get `conflict` for an hour. The applier's rewrite of a tail may mark rows as a failed DELETE does. A failed script keeps its `setseed`.
- A partition merge runs in UTC, so a CHECK that compares a TIMESTAMPTZ_NS with a date may fail there. `at/TIME` and `tags/NAME` of a reused clone name can give other bytes.
- A `backup restore` of the fixture of 0.3.0 failed once, without effect, because the engine that checks the file ended ("unexpected end of file"). The machine ran out of process ids within two minutes of that, but the cause is not proven. It passed in 36 further runs.
- At `--max-idempotency-keys`, `USE` and beginning a transaction fail, so such a job cannot confirm its retry. `IF(EXISTS(...))` in a definition counts as a condition for its key.
- The vacuum's estimate with partitioned tables, forked seals and hundreds of tables. Keys in clones.
- An update of a table with a foreign key to itself, or a MERGE with several updates, still counts as a deletion, so it should fail a concurrent transaction that inserts a child.
- A suspension of spilling during a checkpoint, an index's commit or the vacuum. The marking of equal intervals on partitioned tables. The last key of 0.3.0 after `backup restore`, `import` or a clone.
- A commit can overtake an abandoned upload behind a proxy that spreads one client's calls over several connections.
- A restored term skips the inheritance of fences if its second engine fails to start or is killed. The counters of a dropped log are only in memory, so they are lost if `recover` is killed and all gateways restart.
- The second engine that checks an import has no memory reserve. A WAL of 152 MB at a limit of 64 MB took 34 s instead of 5 s (one run).
- The engine's reserve of three memory limits against its memory ceiling, at limits above 2 GiB.
- The rebuild of an index at an engine's start counts against the recovery timeout.
- If the replaced snapshot expires before the first term after a restore starts, or `recover` drops the log that holds the record of a loss, its fences and session records are skipped.
- The commit of a transaction that has already failed matches any commit with its key. A table with a BIGNUM default is still refused if its own DELETE trigger has no plan either.
- A closed connection's open transaction, and a failed commit, roll back without the memory reserve.
- `recover` with two rejected tables, session records after `recover`, and an imported WAL with volatile defaults.
- `backup restore` without `--backup` should start again whenever a newer backup has appeared. An abandoned import holds its pages for 12 hours.
- No command removes the session records of vanished clients, so at `--max-idempotency-keys` new transactions stay refused.
- `table restore` in a database that is named like one of its schemas.
- A transaction that only inserts into an indexed table is aborted with "another transaction is changing the definition" beside an update of a nullable string (16 times in 60 s of contention).
- No test covers the quarantine of a commit whose file check fails, since its only known trigger is fixed.
- Three crashing commits would quarantine the template of their transaction's last statement, for all jobs.
- The binding of a keyed request's search path has no timeout.
- `table restore` of a table with an orphaned row, or with a stored type of over 100 levels.
- A time-dependent CHECK should also block the merging of partitions, and `unpartition`. Such a table grows towards DuckDB's expression depth of 1,000; no test had more than a few partitions.
- Restoring a table from a snapshot with an index on `levenshtein` failed as a retryable conflict (seen once).
- Backups read back the packs that they reuse: not run with an archive storage class, or without the right to read them.
- A suspended client may understate `idempotency-key-age`.
- A crash between the insert of a lineage's marker and its seal; `backup restore` and `recover` with the marker; clock skew in `table restore`'s rule of `sealed_at`.
- Clones and backups that hold the record of a dropped index, and a forged record in an imported file. A gateway of 0.3.0 ignores the record's refusal.
- The checkpoint after a takeover has no watchdog, and was not run on full storage disks. dbt's `on_schema_change` beside a long model.
- Many writes below 16 MiB, or the checkpoint after a DELETE, can still use up the storage reserve.

**Queries**

- Over HTTP, an object in a VARCHAR item keeps the request's spaces in a comparison, but not when it is stored. `{'d': list_aggregate(ids, ?), 'l': ids::VARCHAR[]}` is refused, because its control probe does not bind (each seen once).
- The checks of HTTP parameters see nothing if the statement has no plan, or does not bind with NULL for its other arrays and long strings.
- `reader.execute("SELECT ?", 5)` raises TypeError instead of DuckDB's error (seen once).
- Over HTTP, quoted items are rounded, so `["12.504"]` equals a `DECIMAL(10, 2)[]` of 12.50, and `[1.5::VARIANT] = ?` and `position('a' IN ?)` with an array are refused. On the PostgreSQL port, `CASE $1 WHEN column` rounds the parameter to a TIMESTAMP_S. Each was seen once.
- A reader's statement without a plan that reaches `system.main.date_part` only through a macro should keep the TIMESTAMP_NS fault. On a server, a cast to an alias of DATE in a statement without a plan is not judged unsafe.
- A `SharedReader`'s check for semi joins may see a plan without the pushdown while another thread disables it.
- Over HTTP, `len($1) = 0 OR code IN $1` with `[]` matches no row, because the parameter is JSON text. `to_char` and `date_bin` fail for a TIMESTAMPTZ_NS on the PostgreSQL port. Each was seen once.
- Any view that calls `nextval` makes a query service refuse `histogram(...)` as a write, as in 0.3.0. On a gateway, such a query skips the workarounds for DuckDB's planner.
- While the metadata leader runs 0.3.0, a query service assumes a `lease_duration` of 60 s for its tokens.
- `RESET snapshot` after a temporary table or `setseed` in a script fails, and leaves the connection on the old snapshot, as in 0.3.0.
- `contain_panic` has never caught a panic on the real system, and `normalize.rs` and `values/export.rs` do not use it.
- A suspended portal across `SET snapshot`, implicit transactions during a drain, and macros that expand to several columns of a set operation.

**Loads**

- `Total,net,75` above `Total,gross,89` is stored as data, and `2026-1-5 09:00:00 CET` is refused. Each was seen once.
- A row with a title word and a date, such as `Export,2026-01-05,`, is skipped above the header if it is sparser than the usual row.
- `--decimal comma` also applies to directories, so `k=1.500` is 1500. In a new table, a nested JSON string `3:10` becomes a TIME, and an uppercase UUID lowercase. Each was seen once.
- Appends do not compare versions across files (`1.10`, then `1.1`). The rerun of a keyed load that 0.3.0 made of a file with a range index, durations or INT96 nanoseconds should get `key_reused`.

**Clients**

- A reader's check for DuckDB's planner faults binds a statement once more, which advances a `nextval` in a table function's argument (seen once).
- On a temporary table, the package's local DuckDB may repeat the rows of an `INSERT ... UNION ALL ... RETURNING` that reads its own table.
- After a change of authority, an open `connect` takes 120 s to raise `OutcomeUnknownError`, although no handshake has succeeded (seen once).
- In `connect`, `SELECT ?.upper()` raises `KeyError`, `l.t.id` of an attached table fails beside a stored table, and the tables of `store_rejects` cannot be read. Two of SQLMesh's Python models differed from a local file, for a reason that was not found. Each was seen once.
- A really full `TMPDIR`, and dlt's `insert_values` after an outage of over 120 s.
- A second Ctrl-C during a commit, gevent, Python 3.12 and later, SQLMesh's unique-key and SCD models, and a mount's restart with two DuckDB 1.5 instances.
- A load's 409 on a partitioned table. `load` accepts `1.23457E+11` for a DECIMAL(18, 0), and reads `26.01.05` as a day of 2005 (each seen once).
- In `connect`, `COPY table TO 'x.parquet'` loses NOT NULL, and `CREATE TABLE IF NOT EXISTS t AS FROM stream` consumes the stream although `t` exists (each seen once).

**Large commits and `ALTER`**

- With 2 GiB or more of usable space, a slow small write appears, from the code, to be charged the engine's whole memory for changes.
- Concurrent large commits that each fit, small appends to a keyed table near the reserve, and a slow view after a failover.

**Not tested**

- JDBC writes: the Flight SQL driver was in no reachable registry.
- Mounts that are not root: the machine had no `fusermount3`, and `/dev/fuse` was root's.
- Upgrades under systemd, the alert rules in Prometheus, and a kill at `intermediate.after_checkpoint` under a history checker.

## Open bugs

| Rank | Id | Bug |
| --- | --- | --- |
| 1 | new | [A DATE or TIMESTAMP bound on a TIMESTAMPTZ_NS column is read in UTC](date-bound-of-zoned-nanoseconds-ignores-the-zone.md) |
| 1 | new | [A filter on the date of a TIMESTAMPTZ_NS loses rows on every day](zoned-cast-filter-skips-rows.md) |
| 2 | new | [NULL order, `count(*)`'s name and `AT TIME ZONE 'BST'` are DuckDB's on the PostgreSQL port](postgres-port-has-duckdb-defaults.md) |
| 2 | new | [Three time functions differ from PostgreSQL at a clock change](clock-changes-differ-from-postgres.md) |
| 2 | new | [A LEFT JOIN that no row can match fails with an INTERNAL error](left-join-without-matches-fails.md) |
| 2 | new | [A filter on `date_sub('month', ...)` loses rows at a month's end](month-count-filter-loses-rows.md) |
| 2 | new | [A filter on `date_trunc('hour', ...)` of a DATE matches no row](hour-of-a-date-matches-nothing.md) |
| 2 | new | [HAVING on an alias that GROUP BY names twice drops every group](group-named-twice-returns-no-rows.md) |
| 2 | new | [COLUMNS with a lambda omits the key of a FULL JOIN](columns-omits-the-key-of-a-full-join.md) |
| 2 | new | [A stock connection has the faults of `row_number()`, `strptime` and interval addition](stock-connection-has-faults-of-functions.md) |
| 2 | new | [An upsert in a trigger or a WITH clause keeps the first row of a repeated key](nested-upsert-keeps-the-first-change.md) |
| 2 | writes-38 | [A proxy that retries applies an HTTP write without a key twice](proxy-repeats-http-write.md) |
| 2 | new | [`timestamptz::DATE = day` drops the rows of a day's 25th hour](date-filter-drops-the-25th-hour.md) |
| 2 | new | [A filter on the date of a TIMESTAMPTZ column makes a join in WHERE a cross product](date-filter-makes-a-join-a-cross-product.md) |
| 2 | new | [`extract(year FROM x) = 2020` matches no row of a TIMESTAMP_NS column](extract-from-nanoseconds-matches-no-row.md) |
| 2 | answers-21 | [Another token's failed allocation arrives as a value](failed-allocation-arrives-as-a-value.md) |
| 2 | new | [A filter on `date_trunc('hour', column)` matches two hours before the clocks go back](hour-filter-matches-the-repeated-hour.md) |
| 2 | answers-22 | [POSITIONAL JOIN of a partitioned table pairs the wrong rows](positional-join-of-partitions-pairs-wrong-rows.md) |
| 2 | new | [A reader's join in WHERE becomes a cross product on a 25-hour day](reader-join-beside-a-subquery-is-a-cross-product.md) |
| 2 | new | [A semi join on inequalities turns NULLs into other values](semi-join-on-inequalities-loses-nulls.md) |
| 2 | answers-25 | [Snapshots of two databases share size and mtime](two-databases-share-an-mtime.md) |
| 2 | clients-22 | [The Python package of 0.2.0 reports a stored write as failed](old-package-denies-a-stored-write.md) |
| 2 | new | [A commit that loads more index pages than its memory reserve causes a failover](commit-that-loads-a-large-index-fails-over.md) |
| 2 | availability-7 | [A vacuum that runs out of memory causes a failover](failing-vacuum-causes-failovers.md) |
| 2 | new | [A CASE on a constant column makes a join a cross product](label-column-makes-a-join-a-cross-product.md) |
| 2 | availability-4 | [A failover beside a long transaction stops writes until the whole WAL is replayed](large-wal-stops-writes-after-failover.md) |
| 2 | availability-6 | [One statement's memory fails other clients' commits and connections](memory-of-one-statement-fails-others.md) |
| 2 | new | [Large values in mostly empty lists fail each checkpoint, and then halt the database](sparse-list-of-documents-fails-checkpoints.md) |
| 3 | new | [The workaround for intervals fails a write to a table with arithmetic in its definition](interval-workaround-fails-stored-expressions.md) |
| 3 | new | [With a storage version before 1.4, a new cluster's backup supersedes the lost cluster's after one early write](early-job-supersedes-backups-of-an-old-format.md) |
| 3 | new | [An index that DuckDB 1.5 adds to an exported file admits duplicates after an import](exported-file-keeps-old-index-keys.md) |
| 3 | new | [A DELETE that runs out of memory leaves rows that cannot be deleted](failed-delete-leaves-undeletable-rows.md) |
| 3 | new | [An import drops a valid UNIQUE index that the gateway lacks the memory to build again](imported-index-is-dropped-for-memory.md) |
| 3 | new | [An update of an INTERVAL can fail on the CHECK of another column](interval-update-checks-other-columns.md) |
| 3 | new | [Some valid updates of an INTERVAL are refused as inexact](interval-update-of-a-referenced-table-is-refused.md) |
| 3 | new | [The retry of a write that 0.3.0 committed during a failback is refused](key-of-a-failback-is-refused.md) |
| 3 | new | [A transaction that first uses a sequence after a change is refused beside a spill](late-sequence-is-refused-beside-a-spill.md) |
| 3 | new | [A MERGE on a partitioned table fails if an old row no longer passes a CHECK](partitioned-merge-checks-old-rows-again.md) |
| 3 | new | [Any spill refuses scripts that create a sequence, and a late sequence fails other clients' commits](spill-refuses-scripts-with-a-new-sequence.md) |
| 3 | new | [An explicit decimal cast in a macro, a lambda or a reused alias is refused as an implicit one](explicit-decimal-cast-is-refused.md) |
| 3 | new | [Over JDBC, `? * ?` with two small longs overflows](jdbc-product-of-longs-overflows.md) |
| 3 | new | [The check for rounded decimals refuses queries whose results were exact](rounding-check-refuses-exact-results.md) |
| 3 | new | [After a failed ingest, a new stream without rows cannot replace the table](empty-stream-is-refused-after-a-failure.md) |
| 3 | new | [A keyed load stops at a file that 0.3.0 loaded and the new rules refuse](keyed-load-stops-at-a-file-of-the-previous-release.md) |
| 3 | new | [A load refuses a title such as `Generated,2026-01-05` above a header of two columns](load-refuses-a-title-of-two-columns.md) |
| 3 | new | [A load refuses Parquet durations for the BIGINT column of an earlier load](load-refuses-durations-for-a-numeric-column.md) |
| 3 | new | [The expression of a relation's method cannot name a stored table or macro](relation-method-cannot-name-stored-objects.md) |
| 3 | new | [A gateway that was down during an engine crash repeats that crash](absent-gateway-repeats-a-crash.md) |
| 3 | availability-35 | [Full or failing disks fail queries on the gateway, or are reported as `invalid`](disk-faults-fail-gateway-requests.md) |
| 3 | new | [A temporary table stays at the limit of temporary indexes after `DROP INDEX`](dropped-temporary-index-keeps-its-memory.md) |
| 3 | availability-27 | [An innocent statement is refused for 10 minutes](innocent-statement-is-quarantined.md) |
| 3 | new | [An index chunk without a valid copy stops collection and membership changes](lost-index-chunk-stops-reconciliation.md) |
| 3 | new | [A restart of all metadata nodes at once forgets a dead mount](metadata-outage-forgets-dead-mount.md) |
| 3 | new | [A leader that is elected during a slow seal can delay its publication, if the gateway's clock is ahead](new-leader-delays-a-publication.md) |
| 3 | new | [`node remove` of a lost host waits, if the power failed directly after a clone had stopped](node-remove-waits-after-an-early-power-loss.md) |
| 3 | new | [Before Linux 6.9, a new mount does not take over the open files of a killed one](old-kernel-prevents-a-takeover.md) |
| 3 | availability-11 | [One query passes an engine's memory ceiling](one-query-exceeds-the-memory-ceiling.md) |
| 3 | availability-28 | [One token takes all engines, sessions, transactions or idempotency keys](one-token-takes-shared-limits.md) |
| 3 | availability-22 | [One open transaction makes snapshots over a minute old](open-transaction-delays-snapshots.md) |
| 3 | new | [Reconnecting to `snapshots/<id>` does not cure a lost lease](reconnect-to-a-snapshot-id-stays-stale.md) |
| 3 | availability-33 | [With two of three metadata nodes up, a restarted one does not vote](restarted-metadata-node-does-not-vote.md) |
| 3 | availability-23 | [An unrelated transaction fails or stalls a write to another table](unrelated-transaction-fails-a-write.md) |

## Fixed bugs

| Rank | Id | Bug |
| --- | --- | --- |
| 1 | writes-15 | [`currval` was wrong while another job used any sequence](currval-skips-beside-another-sequence.md) |
| 1 | new | [The backup timer of a new, empty cluster supersedes the lost cluster's backups, so `backup restore` succeeds with an empty database](empty-cluster-supersedes-backups.md) |
| 1 | writes-6 | [A COMMIT that fails after it has committed is repeated, so writes are stored twice](failed-commit-is-repeated.md) |
| 1 | writes-14 | [A transaction can commit after one of its requests has failed](failed-request-leaves-transaction-committable.md) |
| 1 | writes-5 | [After a failover, an indexed table's new rows have other rows' STRUCT values](failover-shifts-structs-of-indexed-table.md) |
| 1 | writes-9 | [Inserts into a keyed table halt the database once its index outgrows the memory limit](growing-index-halts-the-database.md) |
| 1 | new | [Over HTTP, an update stores an array in a VARIANT column as text](http-update-stores-a-variant-as-text.md) |
| 1 | writes-17 | [After `backup restore` or `import`, old commit sequences make retries hang or lie](imported-keys-name-foreign-sequences.md) |
| 1 | writes-12 | [An imported view without SQL text hid its tables from the guard](imported-view-without-text-hides-tables.md) |
| 1 | writes-8 | [Index keys that bound differently later halted the database or crashed the engine](index-keys-bind-differently.md) |
| 1 | new | [A MERGE that sets an INTERVAL stores a row twice, or keeps a deleted one](interval-merge-repeats-rows.md) |
| 1 | new | [A long `CREATE TABLE AS` or `INSERT ... SELECT` stores wrong rows](long-query-skips-planner-workarounds.md) |
| 1 | new | [A long `CREATE OR REPLACE TABLE AS` or upsert overwrites an acknowledged write](long-rebuild-loses-a-concurrent-write.md) |
| 1 | writes-22 | [`/ready` and the count of missing pages allow the next step of a disk roll too early](nodes-report-safety-too-early.md) |
| 1 | new | [Before storage version 2.0, a keyed table's new rows have other rows' STRUCT values](old-format-shifts-structs-of-keyed-table.md) |
| 1 | writes-7 | [The comments that the gateway copies to a new partition cannot be replayed, and halt the database](partition-comments-halt-failover.md) |
| 1 | new | [A MERGE into a partitioned table inserts duplicates if its source can choose among rows](partitioned-merge-evaluates-its-source-twice.md) |
| 1 | writes-21 | [A removed or replaced storage node rejoins when systemd restarts it](removed-storage-node-rejoins.md) |
| 1 | writes-16 | [A replaced gateway acknowledges a discarded write as a duplicate](replaced-gateway-acknowledges-a-duplicate.md) |
| 1 | new | [Replaced storage nodes take their names back while their successors restart, and acknowledged rows are lost](replaced-node-returns-while-its-successor-restarts.md) |
| 1 | writes-1 | [A replay drops updates from NULL to a string after ADD COLUMN or DROP COLUMN](replay-drops-updates-after-add-column.md) |
| 1 | writes-3 | [A replay invents values after a bulk load that also sets NULLs](replay-invents-values-after-bulk-load.md) |
| 1 | writes-18 | [`restore` rolls back session records and fences](restore-forgets-sessions-and-fences.md) |
| 1 | writes-4 | [After a failover, a rolled-back update turns acknowledged values into 0](rollback-after-failover-zeroes-values.md) |
| 1 | writes-2 | [A seal stores other rows' STRUCT and UNION values after ADD COLUMN or DROP COLUMN](seal-shifts-structs-after-add-column.md) |
| 1 | writes-11 | [A stale partition record hid appends, and halted the database](stale-partition-record-hides-appends.md) |
| 1 | writes-13 | [A statement without a plan escaped checks of the guard](statement-without-plan-escapes-guard.md) |
| 1 | writes-20 | [Storage nodes on each other's addresses lose the log silently](storage-nodes-exchange-addresses.md) |
| 1 | writes-19 | [`table restore` goes on after Ctrl-C or a cancellation, and discards later writes](table-restore-outlives-its-command.md) |
| 1 | new | [A storage node never fetches an uncommitted page that it has freed before, so copies dwindle while `status` counts none as missing](uncommitted-pages-are-not-fetched-again.md) |
| 1 | writes-10 | [A write inside WITH ran once for each partition](write-in-with-repeats-per-partition.md) |
| 1 | new | [A gateway commits requests that are meant for another database, after it has taken over a gateway's address](write-reaches-another-database.md) |
| 1 | answers-13 | [A revoked token goes on downloading the database](download-continues-after-revocation.md) |
| 1 | answers-10 | [An Arrow result that fails late looks complete](failed-arrow-result-looks-complete.md) |
| 1 | answers-11 | [A limited token read any table through Flight SQL's GetTables](flight-metadata-reads-any-table.md) |
| 1 | answers-3 | [A generated query met faults of DuckDB that the client's SQL did not](generated-query-meets-duckdb-faults.md) |
| 1 | new | [Over HTTP, a write changes the JSON items of an array or object](http-update-changes-json-items.md) |
| 1 | new | [Over HTTP, `code IN ?` with an array matches every substring of the array's text](json-array-parameter-matches-substrings.md) |
| 1 | answers-6 | [A JSON parameter of 16 digits was rounded to an integer](json-parameter-is-rounded.md) |
| 1 | answers-4 | [A bare `::numeric` rounded the values beside it, and overflowed in products](numeric-cast-rounds-other-values.md) |
| 1 | answers-9 | [DuckDB 1.5 readers share a spill directory, and answer wrongly](old-readers-share-a-spill-directory.md) |
| 1 | answers-14 | [One query of any reader aborted the query service](one-query-aborts-the-query-service.md) |
| 1 | answers-5 | [An undeclared parameter got a type that changed the result](parameter-type-changes-result.md) |
| 1 | answers-7 | [A JDBC script or a pipeline read several snapshots](pipeline-reads-several-snapshots.md) |
| 1 | answers-12 | [A pooled connection kept one token's PIVOT values for the next](pivot-values-stay-on-pooled-connection.md) |
| 1 | answers-8 | [A `Reader` loses its schema at a refresh, and reads another table](reader-refresh-resets-schema.md) |
| 1 | new | [A reader's script returns no rows if its query is not its last statement](reader-script-drops-its-rows.md) |
| 1 | answers-1 | [The analysis substituted parameters as text, so a dashboard changed its answer, and another token's](reuse-substitutes-parameters-as-text.md) |
| 1 | new | [On the PostgreSQL port, a lookup by a composite key compares text, and finds no row](row-equality-compares-text.md) |
| 1 | new | [A `SharedReader`'s concurrent date filters lose rows](shared-reader-threads-miss-a-workaround.md) |
| 1 | answers-15 | [One stored object of any writer stopped other tokens' queries](stored-object-stops-other-tokens-queries.md) |
| 1 | answers-2 | [`ORDER BY ... LIMIT` returned the wrong row after a DELETE or an UPDATE](top-row-is-wrong-after-delete.md) |
| 1 | new | [Triggers, generated columns and enums miss the workarounds for DuckDB's planner](trigger-or-generated-column-skips-workarounds.md) |
| 1 | clients-8 | [`commit()` returns, but has rolled back inserts that DuckDB commits](commit-returns-after-a-rollback.md) |
| 1 | clients-2 | [With `ignore_errors`, `connect` drops CSV rows that DuckDB keeps](ignore-errors-drops-valid-rows.md) |
| 1 | clients-10 | [`Writer.ingest` drops index levels, and stores addresses and ordinals](ingest-changes-dataframe-values.md) |
| 1 | clients-13 | [Typed and JSON values escape the precision check of a load](load-changes-typed-and-json-values.md) |
| 1 | new | [A load drops escapes and quotes inside a cell's list, and the end of an interval](load-garbles-escapes-in-cells.md) |
| 1 | clients-12 | [A load rounds values to types from another file or another moment](load-rounds-values-to-other-types.md) |
| 1 | new | [A load silently skips a CSV row that is far above the size limit](load-skips-oversized-rows.md) |
| 1 | clients-11 | [A load succeeds with rows missing](load-succeeds-with-rows-missing.md) |
| 1 | clients-5 | [dlt stores a file twice after a failover](lost-session-hides-a-stored-write.md) |
| 1 | clients-9 | [ORDER BY is lost with `preserve_insertion_order = false`](order-by-is-lost-without-insertion-order.md) |
| 1 | clients-1 | [`connect` stores only the last rows of a piped CSV file](piped-file-loses-rows.md) |
| 1 | clients-7 | [The documented repeat of a stream's ingest stores no rows](repeated-stream-ingest-stores-nothing.md) |
| 1 | clients-4 | [A retried script starts in the schema that its failed attempt selected](retried-script-writes-the-wrong-schema.md) |
| 1 | clients-6 | [Threads that share a connection lose and repeat writes](shared-connection-loses-writes.md) |
| 1 | clients-3 | [Ctrl-C runs a write again, or makes a call misreport a stored one](signal-repeats-or-misreports-a-write.md) |
| 1 | new | [One large `UPDATE` or keyed `INSERT` still fills the storage disks for good](large-commit-fills-disks-for-good.md) |
| 1 | availability-2 | [One failed statement fills the storage disks for good](large-write-fills-disks-for-good.md) |
| 1 | availability-1 | [Restarted metadata nodes refuse the tokens that are newer than their Raft snapshot](metadata-restart-refuses-new-tokens.md) |
| 2 | clients-28 | [A load takes a row for the header, or a total for a row](load-mistakes-headers-and-totals.md) |
| 2 | new | [A new or fractional column takes `12.500` as a fraction, even if the point groups digits](fractional-column-takes-grouped-digits.md) |
| 2 | new | [A load stores `2026-07-06 13:00-17:00` as a time on the next day](load-reads-a-time-range-as-an-offset.md) |
| 2 | clients-27 | [A load guesses numbers and separators](load-guesses-numbers-and-separators.md) |
| 2 | new | [A job that runs again after its key has expired stores its write twice](rerun-after-the-key-retention-writes-twice.md) |
| 2 | new | [A stock client writes to another database that has taken over a gateway's address](stock-client-follows-a-reused-address.md) |
| 2 | new | [A date_trunc filter with a folded bound matches the repeated hour](hour-filter-with-a-folded-bound.md) |
| 2 | new | [After a query, a reader's script drops a last result whose only column is named Count](reader-script-changes-its-last-result.md) |
| 2 | new | [Over HTTP, a row of parameters takes its types from the first row of an IN list](http-row-takes-the-types-of-one-list-item.md) |
| 2 | new | [Over HTTP, an update with CASE rounds JSON numbers in the rows that it keeps](http-update-changes-kept-values.md) |
| 2 | new | [Over HTTP, a default literal changes the value that INSERT ... SELECT stores](http-insert-select-changes-the-value.md) |
| 2 | new | [Over HTTP, an assigned comparison in parentheses compares JSON text](http-assigned-comparison-compares-text.md) |
| 2 | writes-26 | [A backup succeeds but cannot be restored, also after `--full`](backup-reuses-a-corrupt-pack.md) |
| 2 | new | [A transaction that reuses a key and reads another schema's table is acknowledged, and not stored](commit-key-ignores-the-read-schema.md) |
| 2 | new | [Concurrent transactions store a row whose foreign key references a deleted row](concurrent-transactions-break-a-foreign-key.md) |
| 2 | new | [Storage nodes that were moved by copying their directories return with the originals, and acknowledged rows are lost](copied-storage-directory-returns.md) |
| 2 | new | [The count of missing pages omits the newest unsealed pages, so a disk roll loses acknowledged rows](count-omits-newest-unsealed-pages.md) |
| 2 | new | [A backup that is delayed before it has a name counts as the newest, so a prune deletes newer data](delayed-backup-counts-as-newest.md) |
| 2 | writes-31 | [A dense union whose type ids are not its members' indexes is stored as NULL](dense-union-values-become-null.md) |
| 2 | new | [After a rename and a `table restore`, a discarded script is acknowledged as a duplicate](discarded-script-is-a-duplicate-after-a-rename.md) |
| 2 | new | [After one early write to a new cluster, its backup timer supersedes the lost cluster's backups, and `backup restore` succeeds without the data](early-job-supersedes-backups.md) |
| 2 | writes-34 | [`executemany` of an upsert differs from running it row by row](executemany-differs-from-row-by-row.md) |
| 2 | new | [A UNIQUE index is lost if its rebuild at an engine's start fails](failed-index-rebuild-admits-duplicates.md) |
| 2 | new | [A failed script reports `not_applied` although its first transaction has changed the session](failed-script-keeps-its-first-transaction.md) |
| 2 | writes-32 | [A failover drops a UNIQUE index that names a temporary type](failover-drops-unique-index.md) |
| 2 | new | [A gateway halts on old failures although another gateway has served since](halt-outlives-another-gateways-term.md) |
| 2 | new | [Over HTTP, a default literal changes or refuses the value beside it](http-default-literal-changes-the-value.md) |
| 2 | new | [The retry of an HTTP write with an array or a long number is refused after the upgrade](http-retry-is-refused-after-the-upgrade.md) |
| 2 | new | [An imported expression index keeps the keys of an older DuckDB, so it admits duplicates and a DELETE crashes the engine](imported-index-has-keys-of-an-older-duckdb.md) |
| 2 | writes-29 | [After a timed-out begin or commit, ADBC's ingests are lost or stored wrongly](ingest-after-timed-out-begin-or-commit.md) |
| 2 | new | [`UPDATE t SET interval_column = ? WHERE id = ?` fails, or is lost, on a referenced table](interval-update-misnumbers-parameters.md) |
| 2 | new | [The workaround for equal intervals repeats rows in a trigger's MERGE, and checks other columns again](interval-workaround-changes-other-results.md) |
| 2 | writes-28 | [A key's fingerprint ignores the session's schema, so a write to another table is skipped](key-fingerprint-ignores-the-schema.md) |
| 2 | new | [After an upgrade, the retry of a write that 0.3.0 committed is refused as a different request](key-of-an-earlier-release-is-refused.md) |
| 2 | new | [A keyed conditional definition is skipped if its key is reused after another `USE`](keyed-definition-with-exists-is-skipped.md) |
| 2 | new | [A keyed transaction that uses two schemas is skipped if its key is reused after another `USE`](keyed-transaction-over-two-schemas-is-skipped.md) |
| 2 | new | [A keyed transaction is skipped if its key is reused after a `USE` that changes only its sources](keyed-transaction-with-other-sources-is-skipped.md) |
| 2 | writes-35 | [A large ingest fires a statement trigger several times](large-ingest-fires-statement-trigger-twice.md) |
| 2 | new | [A metadata leader whose clock is ahead erases the hourly history](leader-clock-erases-history.md) |
| 2 | new | [During an upgrade, a gateway of 0.3.0 refuses the retry of a write that a newer one has stored](load-retry-is-refused-after-a-failback.md) |
| 2 | new | [A long query misses a write that a failover has recovered without its commit record](long-query-drops-a-recovered-write.md) |
| 2 | new | [Pages stay lost after read errors have ended, so replication is reported complete too early](lost-mark-outlives-read-errors.md) |
| 2 | new | [A lost session can go unnoticed beyond 262,144 records](lost-session-is-unnoticed-beyond-the-record-limit.md) |
| 2 | new | [A volatile subquery in a macro runs once for each partition](macro-subquery-repeats-per-partition.md) |
| 2 | new | [A new partition loses the collation inside a struct or list, so a DELETE misses rows](new-partition-loses-nested-collation.md) |
| 2 | writes-30 | [`nextval` around a large UPDATE stores wrong values, repeats ids or crashes the engine](nextval-around-a-large-update.md) |
| 2 | new | [`node remove` takes the metadata node of an ambiguous name, and can leave one voter without a warning](node-remove-weakens-the-metadata-quorum.md) |
| 2 | new | [One large MERGE or UPDATE that calls `nextval` repeats ids or crashes the engine](one-statement-evicts-its-sequence.md) |
| 2 | new | [A VALUES list in parentheses stores other values if the gateway rewrites its INSERT](parenthesized-values-lose-column-types.md) |
| 2 | new | [A MERGE into a partitioned table evaluates a source function's arguments twice, and inserts a matching row again](partitioned-merge-repeats-function-arguments.md) |
| 2 | new | [A `table.*` in a subquery of a partitioned write has two internal columns](partitioned-update-sees-internal-columns.md) |
| 2 | new | [A prune inside the copy of a manifest leaves a listed backup that cannot be restored](prune-leaves-a-damaged-backup-listed.md) |
| 2 | new | [`recover` drops the unsealed fences, so an attempt commits although `unused` was answered](recover-forgets-fences.md) |
| 2 | new | [`recover` rewinds a sequence that a checkpointed commit has advanced](recover-rewinds-a-checkpointed-sequence.md) |
| 2 | writes-27 | [A backup that a prune restarts counts as the newest, so the next prune deletes newer data](restarted-backup-counts-as-newest.md) |
| 2 | new | [A restore forgets the fences if the replaced snapshot cannot be read](restore-of-a-damaged-database-forgets-fences.md) |
| 2 | new | [The retry of a committed transaction is told to use a new key once a view reads another schema](retry-is-refused-after-a-view-change.md) |
| 2 | new | [A true retry is refused as a different request, although the search path does not change its tables](retry-is-refused-for-its-session-state.md) |
| 2 | new | [The runbook's steps after `recover` replay the dropped writes out of order, and lose rows](runbook-replays-saved-writes-out-of-order.md) |
| 2 | new | [A script of several transactions is answered before what it has read is durable](script-reply-precedes-durability.md) |
| 2 | writes-37 | [`range(nextval('s'))` stores other rows than DuckDB](sequence-advances-in-each-binding.md) |
| 2 | writes-33 | [A failover or reopen loses `OWNED BY`, and a sequence that owns itself crashes the seal](sequence-ownership-is-lost.md) |
| 2 | new | [After `recover`, a sequence repeats the ids that the saved appends hold](sequence-repeats-after-recover.md) |
| 2 | new | [A restore forgets the fences if the previous snapshot opens slowly](slow-restore-forgets-fences.md) |
| 2 | writes-24 | [`table restore` across a `restore` repeats or drops keyed writes](table-restore-across-a-restore.md) |
| 2 | new | [`table restore` from a snapshot that records a dropped UNIQUE index loses the constraint](table-restore-loses-dropped-unique-index.md) |
| 2 | writes-25 | [`table restore` matches idempotency keys to tables by name](table-restore-matches-keys-by-name.md) |
| 2 | new | [`table restore` after an undone `restore` of an old snapshot repeats and drops keyed writes](table-restore-takes-recent-keys-for-expired.md) |
| 2 | writes-23 | [A torn block of `raft.log` destroys committed entries](torn-raft-block-loses-commits.md) |
| 2 | new | [A storage node deletes the pages that it could not read at its start](transient-read-error-deletes-pages.md) |
| 2 | new | [An acknowledged update from `'1 month'` to `'30 days'` is not stored](update-to-an-equal-interval-is-lost.md) |
| 2 | new | [A `Writer` writes to another database that has taken over a gateway's address](writer-follows-a-reused-address.md) |
| 2 | writes-36 | [Three writes that DuckDB refuses succeed, and change stored tables](writes-that-duckdb-refuses-succeed.md) |
| 2 | new | [A cast to an alias of DATE drops the 25th hour on a server](cast-without-the-word-date-drops-the-25th-hour.md) |
| 2 | answers-26 | [An error shows another token's SQL](checkpoint-error-shows-other-tokens-sql.md) |
| 2 | new | [On the PostgreSQL port, a composite key with a TIMESTAMP_NS matches no row](composite-key-loses-its-nanoseconds.md) |
| 2 | new | [A date filter whose bound comes from a list or a struct still drops the rows of a day's 25th hour](computed-date-bound-drops-the-25th-hour.md) |
| 2 | answers-32 | [A cut-off query service accepts a revoked token without end](cut-off-service-accepts-a-revoked-token.md) |
| 2 | new | [A date filter whose bound is a constant column of a subquery loses rows on a server](day-from-a-constant-column-loses-rows.md) |
| 2 | new | [A decimal sum over joins was 100 times too large](decimal-sum-over-joins-loses-scale.md) |
| 2 | new | [On the PostgreSQL port, the search path `"$user", public` skips a stored schema `public`](default-search-path-skips-public.md) |
| 2 | new | [`/v1/snapshot` names a snapshot for a write that `recover` has dropped](dropped-write-is-reported-as-visible.md) |
| 2 | new | [With a late gateway clock, a seal after an election changes the snapshot of past times](election-changes-past-times.md) |
| 2 | new | [A filter on a generated date or hour matches wrong rows on the gateway](generated-time-column-misses-the-workaround.md) |
| 2 | new | [Over HTTP, an array is a list in list_contains and text in len](http-array-has-the-length-of-its-text.md) |
| 2 | answers-23 | [`latest` over HTTP stays old under DuckDB's metadata cache](http-metadata-cache-keeps-old-latest.md) |
| 2 | new | [Over HTTP, an equality of rows compares a string parameter as text](http-row-of-strings-compares-as-text.md) |
| 2 | new | [Over HTTP, an equality with a list or struct literal compares a string parameter as text](http-string-in-a-list-compares-as-text.md) |
| 2 | new | [A date filter on a table that is joined to a PIVOT drops the 25th hour](join-with-a-pivot-drops-the-25th-hour.md) |
| 2 | new | [Over HTTP, a list does not equal a JSON array after a parameter in arithmetic](json-array-after-arithmetic-compares-as-text.md) |
| 2 | new | [Over HTTP, a JSON array that a subquery selects can compare with a list as text](json-array-from-a-subquery-compares-as-text.md) |
| 2 | new | [Over HTTP, the numbers of a compared array or object are rounded](json-list-parameter-is-rounded.md) |
| 2 | new | [Outside UTC, a query on a table with a large ENUM runs without the optimizer](large-enum-makes-a-cross-product.md) |
| 2 | new | [One seal while the gateway's clock is behind changes the snapshot of past times](late-clock-changes-past-times.md) |
| 2 | answers-28 | [A limited token's ingest probes a forbidden table's keys](limited-ingest-probes-a-foreign-key.md) |
| 2 | answers-27 | [A limited token drops an administrator's trigger](limited-token-drops-a-trigger.md) |
| 2 | answers-30 | [A limited token reads a view outside its patterns](limited-token-reads-a-view-of-values.md) |
| 2 | answers-29 | [A limited token's view comes to read a forbidden table](limited-view-changes-its-target.md) |
| 2 | new | [A JSON number of over 15 digits compares with a quoted literal as text](long-json-number-compares-as-text.md) |
| 2 | answers-31 | [Mounts send their token to any reader's address](mount-sends-its-token-to-any-reader.md) |
| 2 | new | [A percentile of a bare cast to `numeric` is truncated to the operand's scale](percentile-of-numeric-cast-is-truncated.md) |
| 2 | new | [A JDBC script that reads an older snapshot cannot reset it, and leaves its connection there](pipeline-cannot-reset-its-snapshot.md) |
| 2 | new | [A PIVOT with the word DATE, or an aliased comparison, runs without the optimizer](pivot-with-a-date-literal-is-a-cross-product.md) |
| 2 | new | [On the PostgreSQL port, `round(id) > '1.6'` rounds the literal](postgres-literal-is-rounded-to-an-integer.md) |
| 2 | new | [Outside UTC, a reader's statement that names a pipe runs its joins as cross products](reader-join-beside-a-pipe-is-a-cross-product.md) |
| 2 | new | [Beside a pipe, a reader misses a view whose name is a parameter](reader-misses-a-view-beside-a-pipe.md) |
| 2 | new | [The later statements of a reader's script can miss the planner workarounds](reader-script-skips-planner-workarounds.md) |
| 2 | answers-33 | [A reader token can run `node forget` and `token list`](reader-token-runs-administrator-commands.md) |
| 2 | answers-24 | [`at/TIME` changes its snapshot for a time just past](recent-time-names-an-older-snapshot.md) |
| 2 | new | [A recurring filter on `date_trunc` with a CASE as its bound matches the repeated hour](recurring-optional-hour-filter.md) |
| 2 | new | [A server that restarts without a metadata leader accepts a revoked token of `init`](restart-accepts-a-revoked-bootstrap-token.md) |
| 2 | answers-20 | [Reuse answers where DuckDB fails](reuse-answers-where-duckdb-fails.md) |
| 2 | answers-19 | [Reuse changed the result type of `equi_width_bins`](reuse-changes-result-type.md) |
| 2 | answers-18 | [ROLLBACK does not undo SET on the PostgreSQL port](rollback-keeps-postgres-setting.md) |
| 2 | new | [One thread's query on a SharedReader makes another thread's join a cross product](shared-reader-thread-makes-another-a-cross-product.md) |
| 2 | new | [On the PostgreSQL port, `lag` rounds the decimals of a struct default without a refusal](struct-default-rounds-its-decimals.md) |
| 2 | new | [The PostgreSQL port drops the time after a lowercase `t`, a `PM` before an offset, and the `ago` of an interval literal](time-text-loses-its-time-or-sign.md) |
| 2 | new | [On the PostgreSQL port, an untyped timestamp is rounded to the precision of its column](timestamp-bound-is-rounded-to-its-column.md) |
| 2 | answers-16 | [Timestamp parameters with PM or a zone abbreviation become other times](timestamp-parameter-text-has-another-meaning.md) |
| 2 | answers-17 | [`to_timestamp` after a comparison inverts AT TIME ZONE](to-timestamp-after-comparison-inverts-time-zone.md) |
| 2 | new | [On the PostgreSQL port, `DECIMAL '0.087226'` is rounded to three places](typed-literal-keeps-duckdb-meaning.md) |
| 2 | new | [A value after `max(COLUMNS(...))` or `unnest` in a set operation gets another column's type](value-after-expanded-columns-gets-wrong-type.md) |
| 2 | new | [A value between two `unnest` calls in a set operation is refused, or makes its column text](value-between-unnest-calls-has-no-type.md) |
| 2 | new | [A `?` in a WINDOW clause takes the value of an earlier `?`](window-clause-reorders-parameters.md) |
| 2 | new | [A transaction's reads of an attached database have no snapshot, so a concurrent update is lost](attached-read-is-outside-the-transaction.md) |
| 2 | new | [In a transaction, `now()` in an attached view is the time of an earlier transaction](attached-view-reads-an-earlier-transactions-time.md) |
| 2 | new | [After a `chdir`, a `Writer` cannot fence its cancelled write](cancelled-write-is-not-fenced-after-chdir.md) |
| 2 | new | [`close()` and the exit of a process wait for the statement of another thread](close-waits-for-another-threads-statement.md) |
| 2 | clients-32 | [A command's error hides its commit and its key](command-error-hides-its-commit-and-key.md) |
| 2 | clients-25 | [A connection never finds a gateway that was down when it opened](connection-never-finds-the-new-gateway.md) |
| 2 | new | [A query with parameters returns no rows if a common table expression is named `merge`, `update`, `insert` or `delete`](cte-name-is-taken-for-the-verb.md) |
| 2 | new | [`dbt retry` appends an incremental model's rows twice if a hook follows its commit](dbt-retry-repeats-a-committed-model.md) |
| 2 | new | [dlt stores a file twice if no gateway answers for over two minutes](dlt-repeats-a-file-after-a-long-outage.md) |
| 2 | clients-18 | [A download loses a nested collation](download-loses-a-nested-collation.md) |
| 2 | clients-30 | [An escaped partition directory leaves its column NULL](escaped-partition-directory-leaves-null.md) |
| 2 | new | [`executemany` gives `None` the type of other rows' values, so `coalesce(?, column)` changes stored values](executemany-gives-null-the-type-of-other-rows.md) |
| 2 | new | [The repeat of an ingest with a new reader of an exhausted generator stores nothing](exhausted-generator-empties-a-table.md) |
| 2 | new | [An exhausted generator empties a table after another ingest, or under another spelling](exhausted-generator-passes-after-another-ingest.md) |
| 2 | clients-23 | [Forked workers hang](forked-worker-hangs.md) |
| 2 | clients-19 | [`SET GLOBAL TimeZone` misses open cursors](global-time-zone-misses-open-cursors.md) |
| 2 | clients-20 | [The key `0` is ignored, and a key that is not ASCII never loads](idempotency-key-is-ignored-or-unsendable.md) |
| 2 | new | [`Writer.ingest` truncates datetimes in a dict's Series, array or generator](ingest-changes-object-columns-of-a-dict.md) |
| 2 | new | [`Writer.ingest` of a dictionary truncates a datetime beside a date](ingest-truncates-values-of-a-dictionary.md) |
| 2 | new | [A type that one file has decided strips the codes or merges the versions of another](later-file-loses-codes-and-versions.md) |
| 2 | clients-15 | [`LIMIT?` becomes an alias, so a DELETE of one batch deletes every row](limit-marker-becomes-an-alias.md) |
| 2 | new | [A load drops a pandas index, and changes durations, periods, INT96 and binary text](load-changes-parquet-values.md) |
| 2 | new | [A load skips a row of data above the header if it alone starts with a word such as `Export`](load-drops-first-row-with-a-title-word.md) |
| 2 | new | [A load drops quotes beside `=` or `:` in a cell, and rounds fractional years](load-drops-quotes-after-a-colon-or-equals-sign.md) |
| 2 | new | [A load skips rows of data above the header if their first word is one of a title](load-drops-rows-with-title-words.md) |
| 2 | clients-29 | [A load garbles text](load-garbles-text.md) |
| 2 | clients-31 | [A load's key repeats a file, or refuses its own retry](load-key-repeats-or-refuses-a-file.md) |
| 2 | clients-26 | [A load misreads dates](load-misreads-dates.md) |
| 2 | new | [A load reads `BST` as the time zone of Bangladesh](load-misreads-zone-abbreviations.md) |
| 2 | new | [A load pairs the ids of a pandas range index with the wrong rows](load-pairs-a-range-index-with-the-wrong-rows.md) |
| 2 | new | [A load reads the points of two files in different ways](load-reads-a-point-in-two-ways.md) |
| 2 | new | [A key that 0.3.0 used for `./a.csv` does not skip that file after the upgrade](load-repeats-a-file-after-the-upgrade.md) |
| 2 | new | [`load` succeeds with part of a file that is rewritten during its upload](load-stores-a-file-that-changed-during-its-upload.md) |
| 2 | new | [A load stores a file twice if a link gives it a second path](load-stores-a-linked-file-twice.md) |
| 2 | new | [A load stores a row of totals if a footer with a number follows it](load-stores-a-total-above-a-footer.md) |
| 2 | new | [A load stores JSON without the UTF8 annotation as a string](load-stores-binary-json-as-a-string.md) |
| 2 | new | [A row of totals is stored if its sum is rounded or a footer follows it](load-stores-rounded-totals.md) |
| 2 | clients-14 | [`COPY FROM DATABASE` and ATTACH confuse the cluster with a local database](local-database-is-confused-with-the-cluster.md) |
| 2 | new | [`executemany` or a script of `connect` reports "no effect" in a failover although it has stored rows](lost-session-denies-stored-part-of-a-call.md) |
| 2 | clients-16 | [A stored macro hides a cast from the CSV rule](macro-hides-a-csv-cast.md) |
| 2 | new | [`Relation.materialize` silently drops a stored column's collation](materialize-loses-a-collation.md) |
| 2 | new | [A JSON key that only some rows lack becomes NULL, not the default](missing-json-key-ignores-the-default.md) |
| 2 | clients-17 | [`connect` resolves a name on the wrong side](name-is-resolved-on-the-wrong-side.md) |
| 2 | new | [Over HTTP, an optional filter compares a JSON array with a list as text](optional-json-array-filter-compares-as-text.md) |
| 2 | new | [`connect` loses rows of a pipe that `file_search_path` or a URI names](pipe-behind-a-search-path-loses-rows.md) |
| 2 | new | [`connect` loses the first rows of a pipe that an attached view or macro reads](pipe-in-an-attached-view-loses-rows.md) |
| 2 | new | [`connect` loses the rows of a pipe whose path an attached view computes](pipe-with-a-computed-path-loses-rows.md) |
| 2 | new | [In SQLAlchemy's pool, one checkout's `USE` reaches later checkouts](pool-keeps-a-checkouts-schema.md) |
| 2 | new | [`**` follows a link such as `latest`, and its files are stored twice](recursive-pattern-loads-linked-files-twice.md) |
| 2 | new | [`**` silently omits the files below a linked directory](recursive-pattern-omits-linked-directories.md) |
| 2 | new | [A relation of one database reads the table of that name in another](relation-of-another-database-reads-this-one.md) |
| 2 | new | [A relation of `UNPIVOT`, `PIVOT`, `TABLE`, `SUMMARIZE` or a parenthesized `WITH` query keeps the rows of its creation](relation-of-unpivot-keeps-old-rows.md) |
| 2 | new | [A relation of `connect` reads the later values of its list parameter](relation-reads-later-parameter-values.md) |
| 2 | new | [A second `commit()` succeeds after the commit of an attached database has failed](repeated-commit-hides-a-failed-local-commit.md) |
| 2 | new | [`--mode replace` of several files picks a type that rounds values or compares them as text](replace-combines-types-with-loss.md) |
| 2 | new | [`--mode replace` reads times without an offset as UTC if the first file has offsets](replace-reads-local-times-as-utc.md) |
| 2 | new | [Repeating a `load` as its error advises stores the refused code `01234` as 1234](resumed-load-strips-a-refused-code.md) |
| 2 | new | [A script whose first INSERT is stored is told to run again](script-is-repeated-after-a-stored-statement.md) |
| 2 | clients-24 | [`SharedReader` deadlocks if the garbage collector returns a connection](shared-reader-deadlocks-in-garbage-collection.md) |
| 2 | new | [Readers see a SQLMesh model without its rows while it is restated](sqlmesh-publishes-half-of-a-model-run.md) |
| 2 | new | [A stream that queries the connection that reads it deadlocks](stream-that-queries-its-connection-deadlocks.md) |
| 2 | new | [A write is misread if its list of common table expressions ends with a comma](trailing-comma-after-cte-hides-the-verb.md) |
| 2 | new | [A JSON array that is cut after a comma loads as complete](truncated-json-array-is-loaded.md) |
| 2 | clients-21 | [An unpickled `SessionLostError` says that the call had no effect](unpickled-error-says-no-effect.md) |
| 2 | new | [In a transaction, a Python variable hides the stored table if `USE` spells the schema in another case](variable-hides-table-in-transaction.md) |
| 2 | new | [`Writer.execute` drops the offset of a time, and the time of day in a list that starts with a date](writer-changes-parameter-values.md) |
| 2 | availability-12 | [Clients take a query service's process far above its memory limit](clients-exceed-the-services-memory-limit.md) |
| 2 | new | [A comment on a column of a referenced table that calls a macro causes a failover](column-comment-breaks-the-checkpoint.md) |
| 2 | new | [A commit that conflicts on a definition causes a failover if its transaction has replaced a key](commit-conflict-after-key-replacement-fails-over.md) |
| 2 | availability-5 | [A gateway that is cut off from the cluster keeps its term, and its clients hang](cut-off-gateway-hangs-its-clients.md) |
| 2 | availability-19 | [One damaged backup object stops all backups, or aborts a restore](damaged-backup-object-stops-backups.md) |
| 2 | new | [The gateway's engine exits if it cannot start a thread](engine-exits-at-the-thread-limit.md) |
| 2 | availability-3 | [With two full storage nodes, an added node gets no page](full-nodes-block-rebalancing.md) |
| 2 | new | [A gateway that loses only the storage nodes keeps its lease, and its queries hang](gateway-without-storage-keeps-its-lease.md) |
| 2 | availability-15 | [A storage node whose disk hangs is reported as healthy](hung-disk-is-reported-as-healthy.md) |
| 2 | availability-14 | [`import` of a file whose WAL DuckDB rejects succeeds, and halts the database](import-of-a-rejected-wal-halts-database.md) |
| 2 | new | [An index that is created after an uncommitted STRUCT update makes a DELETE cause a failover](index-after-struct-update-causes-failover.md) |
| 2 | new | [An index on `age(t)` is accepted, and a DELETE from its table causes a failover](index-on-age-causes-failover.md) |
| 2 | availability-21 | [One ingest locks DuckDB 1.5 readers out of their database](ingest-locks-out-old-readers.md) |
| 2 | new | [After an interrupted `node add`, a metadata node without a vote looks like a follower](interrupted-node-add-leaves-a-hidden-learner.md) |
| 2 | new | [A seal after a large DELETE pauses writes to read a table's lengths many times](large-delete-pauses-writes-at-a-seal.md) |
| 2 | availability-18 | [Without a metadata leader, opens of `latest` hang for minutes](latest-hangs-without-a-leader.md) |
| 2 | availability-17 | [A storage node is "catching up" for ever after transient read errors](node-catches-up-for-ever-after-read-errors.md) |
| 2 | new | [A storage node that is replaced in another node's failure domain leaves two domains, and `status` reports nothing](node-joins-another-nodes-failure-domain.md) |
| 2 | availability-16 | [`node remove` of a dead storage node hangs beside an idle clone](node-remove-hangs-beside-an-idle-clone.md) |
| 2 | availability-20 | [A pinned or retained snapshot is deleted early](pinned-or-retained-snapshot-is-deleted-early.md) |
| 2 | availability-8 | [A crash of the gateway's engine repeats, because the quarantine misses it](quarantine-misses-repeated-crashes.md) |
| 2 | new | [A renamed child table leaves a stale foreign key, and a DELETE from its parent causes a failover](renamed-child-table-causes-failover.md) |
| 2 | new | [`restore` of an intact snapshot hangs if the gateway needs a page without a valid copy](restore-hangs-if-the-gateway-needs-a-lost-page.md) |
| 2 | new | [After a restore away from a lost page, no gateway starts while a storage node is down](restored-database-waits-for-lost-page.md) |
| 2 | new | [The rollback of a DELETE that has exhausted the memory causes a failover](rollback-runs-out-of-memory.md) |
| 2 | new | [An ALTER TABLE blocks the gateway while a slow view of its table is bound](slow-view-blocks-alter-checkpoint.md) |
| 2 | availability-13 | [An engine cannot spill again after its disk was full](spilling-stays-broken-after-a-full-disk.md) |
| 2 | new | [`table restore` fails for a table with an index on a VARIANT value or a cast to JSON](table-restore-refuses-existing-index.md) |
| 2 | new | [One session's temporary table with a key stops all writes to indexed tables until the session ends](temporary-index-blocks-keyed-writes.md) |
| 2 | new | [The vacuum causes a failover if large text values are adjacent among many short ones](vacuum-of-adjacent-documents-fails-over.md) |
| 2 | availability-9 | [Valid values panic in the engine's conversions to and from Arrow](valid-values-panic-in-conversions.md) |
| 2 | availability-10 | [A view that has lost a commented column causes a failover](view-comment-causes-failover.md) |
| 3 | new | [A failed script that ends with `ROLLBACK` keeps its `USE` and variables](failed-rollback-script-keeps-its-settings.md) |
| 3 | new | [A table with a default of over 38 digits refuses every INSERT statement](bignum-default-refuses-inserts.md) |
| 3 | new | [An INSERT with RETURNING is refused because it qualifies a column with its table](column-qualifier-counts-as-late-scan.md) |
| 3 | new | [The key of a commit does not cover `SELECT setval`](commit-key-ignores-setval.md) |
| 3 | new | [Two concurrent `node remove` commands leave one metadata node without `--allow-single-metadata-node`](concurrent-node-removes-leave-one-voter.md) |
| 3 | new | [Valid updates of a referenced table are refused as inexact](interval-workaround-refuses-updates.md) |
| 3 | new | [The key of an autocommit script does not cover the sequence of `SELECT setval`](key-ignores-the-search-path-of-setval.md) |
| 3 | new | [`pages_lost` outlives the read errors by up to two repair passes](lost-mark-waits-for-a-repair-pass.md) |
| 3 | new | [A small transaction cannot use a sequence after another session has spilled](other-sessions-spill-refuses-a-sequence.md) |
| 3 | new | [A MERGE into a partitioned table cannot bind some columns of a table function](partitioned-merge-loses-function-columns.md) |
| 3 | new | [A READ ONLY transaction refuses statements that change no stored object](read-only-script-refuses-reads.md) |
| 3 | new | [After `recover`, a sequence with CYCLE returns values that it has just returned](recover-misplaces-a-cycling-sequence.md) |
| 3 | new | [After `log_lost`, `recover` gives new writes the commit sequences of lost ones](recover-reuses-commit-sequences.md) |
| 3 | new | [The true retry of a keyed transaction with `DROP INDEX IF EXISTS` is refused](retry-that-drops-an-index-is-refused.md) |
| 3 | new | [Each SET VARIABLE formats all variables of its session, and a failed one leaves a copy](set-variable-formats-all-variables.md) |
| 3 | new | [An UPDATE that changes no key fails every open transaction that inserts a child](update-of-an-unrelated-parent-fails-inserts.md) |
| 3 | new | [A semi or anti join with a residual condition makes the statement's range joins nested loops](anti-join-makes-range-joins-nested-loops.md) |
| 3 | answers-38 | [The PostgreSQL catalog drops a partitioned table's constraints](catalog-drops-constraints-of-partitioned-table.md) |
| 3 | new | [A column's name counts as a view or table of `main`, and gets a limited token refused](column-name-counts-as-view-or-table.md) |
| 3 | answers-39 | [`current_user` is 'duckdb' in a query that reads a table](current-user-is-duckdb-beside-a-table.md) |
| 3 | answers-36 | [A cursor WITH HOLD is accepted, and lost](cursor-with-hold-is-lost.md) |
| 3 | answers-40 | [A numeric parameter below 1 prints as `.5`](decimal-parameter-loses-leading-zero.md) |
| 3 | new | [A JSON integer above 64 bits fails beside a text column, after a parameter in arithmetic](long-json-integer-fails-beside-text.md) |
| 3 | new | [On the PostgreSQL port, a statement with 130 untyped timestamps fails](many-fractional-timestamps-are-refused.md) |
| 3 | new | [The median of a timestamp fails if its expression has a bare cast to `numeric`](median-of-timestamp-arithmetic-fails.md) |
| 3 | new | [A cast of a TIMESTAMPTZ_NS to milliseconds rounds twice](nanoseconds-are-rounded-twice.md) |
| 3 | answers-35 | [A parameter in both the select list and GROUP BY is refused](parameter-repeated-in-group-by-is-refused.md) |
| 3 | new | [On the PostgreSQL port, `'abcd'::char` keeps all characters](postgres-char-cast-is-not-truncated.md) |
| 3 | new | [On the PostgreSQL port, `FETCH 0` returns no row](postgres-fetch-zero-returns-no-row.md) |
| 3 | new | [Outside UTC, a reader fails on a NaN beside a date_trunc filter](reader-fails-on-a-nan.md) |
| 3 | new | [In a transaction, a reader reports an invalid statement as an aborted transaction](reader-hides-an-error-in-a-transaction.md) |
| 3 | answers-37 | [`RESET snapshot` fails for good after a snapshot that lacks the session's schema](reset-snapshot-is-refused.md) |
| 3 | answers-34 | [A rewritten extract fails where DuckDB answers](rewritten-extract-fails-late.md) |
| 3 | new | [Untyped values after a `*` in a set operation are matched with the wrong columns of other branches](set-column-is-misaligned-after-star.md) |
| 3 | new | [After DROP COLUMN, a snapshot's catalog still lists that column for a view](snapshot-lists-a-views-dropped-column.md) |
| 3 | new | [An array of decimal-looking strings took seconds on each snapshot](string-literals-exhaust-type-inference.md) |
| 3 | answers-41 | [`table list` prints control characters](table-list-prints-control-characters.md) |
| 3 | new | [A text parameter after a `*` in a set operation is refused](text-parameter-after-star-is-refused.md) |
| 3 | new | [A limited token cannot use its own view if a word in it equals a constant view's name](word-in-a-view-counts-as-a-constant-view.md) |
| 3 | new | [Stock ADBC fails after about 200 keyed writes on one cursor](adbc-cursor-exceeds-the-header-limit.md) |
| 3 | new | [With an attached database, `duckdb_functions()` and a schema-qualified catalog column raise `BinderException`](attached-database-breaks-catalog-queries.md) |
| 3 | clients-38 | [A busy transaction is rolled back as idle](busy-transaction-is-rolled-back-as-idle.md) |
| 3 | clients-37 | [With Polars installed, Ctrl-C does not stop dbt](dbt-ignores-sigint-beside-polars.md) |
| 3 | new | [`connect` refuses an attached view that has the name of a device as data](device-name-in-an-attached-view-is-refused.md) |
| 3 | new | [After a failover or an idle hour, every later run of a dlt pipeline fails](dlt-pipeline-never-recovers-its-session.md) |
| 3 | new | [After an upload has filled `TMPDIR`, the connection's local statements raise `ResourceInUseException`](failed-spool-blocks-local-statements.md) |
| 3 | clients-35 | [A file name that is not UTF-8 aborts `load`](file-name-aborts-load.md) |
| 3 | new | [After `from_arrow` of a dataset or a stream, a connection refuses all concurrent calls](from-arrow-refuses-later-concurrent-calls.md) |
| 3 | new | [`Writer.ingest` fails for DataFrames that 0.3.0 stored exactly](ingest-refuses-exact-dataframes.md) |
| 3 | new | [`Writer.ingest` raises OverflowError for a zoned time of the year 9999 in a list or a struct](ingest-refuses-nested-times-of-the-year-9999.md) |
| 3 | new | [An interrupt inside a transaction loses the connection's session state](interrupt-in-a-transaction-loses-the-session.md) |
| 3 | new | [`Writer.ingest` of over 4 MiB with a union or list view column always fails](large-union-ingest-has-an-unknown-outcome.md) |
| 3 | new | [A limited token cannot `COPY` a file into a table with a generated column](limited-token-cannot-copy-into-generated-columns.md) |
| 3 | new | [A key that is reused with a corrected option reports success and keeps the old values](load-key-ignores-corrected-options.md) |
| 3 | new | [A load refuses `CET` in some weeks of standard time](load-refuses-cet-in-standard-time.md) |
| 3 | clients-33 | [A load refuses ordinary files](load-refuses-ordinary-files.md) |
| 3 | new | [A header such as `Origin,Destination` is refused for a new table of only text](load-refuses-ordinary-text-headers.md) |
| 3 | new | [A load refuses a comma-separated file whose numbers all have three decimal places](load-refuses-three-decimal-places.md) |
| 3 | new | [A title row is refused as data if a row of the file is sparse](load-refuses-title-rows.md) |
| 3 | new | [A load stores a row of totals if the subtotals above it have unknown labels](load-stores-a-total-below-named-subtotals.md) |
| 3 | new | [A name that contains `sum` makes a load refuse a last row of data as a total](load-takes-a-name-for-a-subtotal.md) |
| 3 | new | [A load takes a name or a category for a row of totals](load-takes-a-name-or-category-for-a-total.md) |
| 3 | new | [A last row of data is refused as a total because of one column](load-takes-a-row-number-for-a-total.md) |
| 3 | new | [A last row of data is refused as a total if it is half the sum of the others](load-takes-half-a-sum-for-a-total.md) |
| 3 | new | [The WAL limit cancels a long time-range model of SQLMesh](long-sqlmesh-model-is-cancelled.md) |
| 3 | new | [`connect` refuses a pipe that 0.3.0 loaded exactly](pipe-with-explicit-columns-is-refused.md) |
| 3 | new | [`--mode replace` makes a TIMESTAMPTZ column text if a later file has only `infinity`](replace-makes-infinite-timestamps-text.md) |
| 3 | new | [`--mode replace` refuses a later JSON file whose values the first file's type holds](replace-refuses-a-mixed-json-list.md) |
| 3 | new | [The relation of a `RETURNING` clause cannot be queried after its table has been dropped or renamed](returned-rows-need-their-table.md) |
| 3 | new | [A script of `connect` returns a later row count instead of the rows of its PIVOT](script-drops-the-rows-of-a-pivot.md) |
| 3 | clients-36 | [`pagelayer sql` refuses a script for a key that nobody gave](sql-command-blames-a-key-never-given.md) |
| 3 | new | [A stored table with a UUID, JSON, BIT, BIGNUM or TIMETZ column cannot be read by a local statement](table-with-uuid-cannot-be-downloaded.md) |
| 3 | new | [A title row is refused as data if any row below the header starts with a word such as `Export`](title-word-in-data-refuses-a-title.md) |
| 3 | clients-40 | [A UHUGEINT, or dlt's Arrow dataset, cannot be fetched](uhugeint-and-dlt-arrow-cannot-be-fetched.md) |
| 3 | clients-34 | [Valid multipart loads are refused](valid-multipart-load-is-refused.md) |
| 3 | clients-39 | [An autocommit write with a Python function is not retried](write-with-python-function-is-not-retried.md) |
| 3 | new | [ADD COLUMN IF NOT EXISTS of an existing column fails beside an open transaction](alter-without-effect-needs-a-checkpoint.md) |
| 3 | availability-30 | [The analysis of a query, or a burst of joins, fails queries for memory](analysis-or-burst-exhausts-query-memory.md) |
| 3 | new | [`pagelayer certificate` writes an invalid certificate if `ca.pem` starts with another authority](certificate-is-issued-with-another-authoritys-name.md) |
| 3 | new | [A gateway whose clock is ahead delays a publication beyond 15 s](clock-offset-delays-publication.md) |
| 3 | availability-37 | [A clone keeps its parent's later pages for ever](clone-keeps-later-pages.md) |
| 3 | new | [Two updates of one table fail at their commit if the session cannot bind a generated column](commit-binds-generated-columns.md) |
| 3 | new | [Each stock DuckDB connection counts as three refreshes](connection-counts-as-three-refreshes.md) |
| 3 | new | [One crashing ingest gets ingests of other rows into its table refused](crashing-ingest-blocks-other-rows.md) |
| 3 | availability-24 | [A `CREATE TABLE IF NOT EXISTS` without effect fails other jobs](create-if-not-exists-fails-other-jobs.md) |
| 3 | new | [A compacting node that cannot reach the other storage nodes is never replaced](cut-off-compactor-is-never-replaced.md) |
| 3 | availability-36 | [A storage node or mount does not start on a damaged or full disk](damaged-or-full-disk-prevents-a-start.md) |
| 3 | availability-31 | [A dead client's query goes on](dead-clients-query-keeps-running.md) |
| 3 | new | [Deleted large values keep every table's vacuum suspended](deleted-documents-suspend-the-vacuum.md) |
| 3 | availability-32 | [A dictionary is spooled again for each batch](dictionary-is-spooled-for-each-batch.md) |
| 3 | new | [The gateway of a dropped database is reported as down for a new clone of that name](dropped-databases-gateway-is-reported-down.md) |
| 3 | new | [The record of a dropped UNIQUE index outlives its table, and refuses a new table of that name](dropped-index-record-outlives-its-table.md) |
| 3 | new | [An ENUM with the label 'JSON' beside large values suspends every vacuum](enum-label-suspends-the-vacuum.md) |
| 3 | new | [`import` refuses a valid file with a small block size](import-refuses-a-small-block-size.md) |
| 3 | new | [After `node remove`, `pagelayer up` no longer starts on its directory](local-cluster-fails-after-node-remove.md) |
| 3 | new | [A storage node that closes an idle clone's log is reported as a gateway that is down](log-repair-is-reported-as-a-gateway.md) |
| 3 | new | [An idle clone's log never leaves a removed node if the first possible target is full](log-replica-moves-to-a-full-node.md) |
| 3 | new | [A page without a valid copy blocks `node add`, also after the runbook's `restore`](lost-page-blocks-membership-changes.md) |
| 3 | availability-41 | [Many concurrent scans exceed a mount's memory bound](many-scans-exceed-the-mounts-memory.md) |
| 3 | new | [The default memory limits ignore systemd's `MemoryMax`](memory-limit-ignores-the-units-cgroup.md) |
| 3 | availability-34 | [A restart of the metadata nodes forgets a dead mount](metadata-restart-forgets-dead-mount.md) |
| 3 | new | [A new cluster can refuse its own tokens as unknown for half a second](new-cluster-refuses-its-own-tokens.md) |
| 3 | new | [`node add` reports a moved metadata node as added, and keeps its old address](node-add-ignores-a-new-address.md) |
| 3 | new | [After a power loss, `node remove` of a lost host hangs beside a stopped clone](node-remove-hangs-after-a-power-loss.md) |
| 3 | availability-38 | [An open file blocks without a metadata leader, although its lease lives](open-file-blocks-without-a-leader.md) |
| 3 | availability-42 | [A partitioned table never rolls, or is unreadable in a clone](partitioned-table-keeps-qualified-names.md) |
| 3 | new | [A paused HTTP/2 download ends after 11 minutes](paused-http2-download-ends.md) |
| 3 | new | [Pins does not name a client that keeps an old snapshot with autocommit queries](pins-omit-autocommit-client.md) |
| 3 | availability-40 | [Reconnecting does not cure a lost lease](reconnect-stays-stale.md) |
| 3 | availability-26 | [A commit that is refused for its key keeps the transaction's locks](refused-commit-keeps-its-locks.md) |
| 3 | new | [A storage node that restarts without a metadata leader serves no mount](restart-without-leader-stops-reads.md) |
| 3 | new | [`table restore` refuses the only table with TIMESTAMPTZ_NS](restore-refuses-nanosecond-timestamps.md) |
| 3 | new | [A script with a temporary table fails with `session_lost` after a conflict, although it has no session](script-with-temporary-table-is-not-retried.md) |
| 3 | new | [One slow call raises the reported latency quantiles for a minute](slow-call-distorts-latency-quantiles.md) |
| 3 | new | [A new connection cannot spill while its process has a stale file open](spill-fails-beside-a-stale-file.md) |
| 3 | new | [A staged load into a partitioned table makes other jobs' valid statements on that table fail as `invalid`](staged-load-fails-statements-on-partitioned-table.md) |
| 3 | new | [A stalled S3 request is never retried](stalled-s3-request-is-not-retried.md) |
| 3 | new | [The indexes of stored tables block writes to small temporary tables with a key while a transaction is open](stored-index-blocks-temporary-writes.md) |
| 3 | availability-43 | [`table restore` fails on a self-referencing key, or another block size](table-restore-fails-on-valid-snapshots.md) |
| 3 | new | [After a gateway's restart, `table restore` refuses snapshots whose keys have only expired](table-restore-refuses-expired-keys.md) |
| 3 | availability-39 | [A mount's takeover drops live files, or keeps its old address](takeover-drops-files-or-keeps-old-address.md) |
| 3 | new | [`DROP INDEX` on a temporary table is refused once indexes take three quarters of the memory limit](temporary-index-cannot-be-dropped.md) |
| 3 | new | [Another session's temporary table makes a commit fail with "disks are nearly full"](temporary-table-counts-as-commit-size.md) |
| 3 | availability-29 | [A temporary view blocks other limited tokens](temporary-view-blocks-other-tokens.md) |
| 3 | new | [A timeout during a slow binding drops the temporary tables of its session](timeout-in-a-binding-ends-the-session.md) |
| 3 | availability-25 | [Timeouts and cancellations are ignored in a queue, or while binding](timeout-is-ignored-in-queue-or-binding.md) |
| 3 | new | [With five or more storage nodes, two that are down stop the statements that write pages, and make the gateways fail over in a loop](two-storage-nodes-down-stop-writes.md) |
| 3 | new | [A service's `--statement-timeout` does not limit a whole type inference](type-inference-ignores-the-services-timeout.md) |
| 3 | new | [A type inference on the PostgreSQL port ran for up to 256 statement timeouts](type-inference-ignores-the-timeout.md) |
| 3 | new | [A storage node that sends heartbeats but accepts no connection causes no problem in `status`](unreachable-storage-node-is-no-problem.md) |
| 3 | new | [A filter on `date_trunc` gets no incremental refresh in `Etc/UTC`](utc-alias-loses-incremental-refresh.md) |
| 3 | new | [A publication waits 1.75 times `--warm-up-time`](warm-up-time-is-no-hard-limit.md) |
