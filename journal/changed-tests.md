# Check of the changed tests

A model that wrote none of the changes compared every test that existed at 85ab03af with its form at 60048213, and read the fixed entries of the [bug journal](bugs/README.md) for failures that remain.
The verdicts come from reading the diffs, unless a row names a run.

## Tests that changed since 85ab03af

Names are in `tests/regressions/` unless they have a directory.

| Test | Change | Verdict |
| --- | --- | --- |
| `test_variables_of_idle_sessions` | Stopped after 50 refusals | **Needlessly weaker**: a leak at each refusal could pass. Restored to 1,000 sessions, and passed in 47 s |
| `test_failed_commit_is_repeated` | Accepted a reply without a reason | The query may succeed, but any such reply passed. **Tightened**: it must hold the right value. Workload and the checks of the writes are unchanged |
| `test_replace_makes_infinite_timestamps_text` | `DISTINCT` in the query | **Weaker**: a lost row passed. The row count is restored |
| `test_load_refuses_title_rows`, `test_title_word_in_data_refuses_a_title` | Seven files got a third column | **No fault of the tests**: 0.3.0 promises that titles are ignored. Three of the original files are the test of [an open bug](bugs/load-refuses-a-title-of-two-columns.md) |
| `crates/engine/tests/engine/files.rs` | Expects a refusal for `12.500` and `1.125` | **No fault of the test**: 0.3.0 promises fractions. The original file is the test of [an open bug](bugs/load-refuses-three-decimal-places.md) |
| `test_nextval_around_a_large_update` | An expected failure was deleted | **Restored**, as [an open bug](bugs/late-sequence-is-refused-beside-a-spill.md) |
| `test_quarantine_misses_repeated_crashes` | Waits until both gateways have saved the record | Right for a test of the restart, but it avoids a gateway without the record, which is [an open bug](bugs/absent-gateway-repeats-a-crash.md) |
| `test_load_refuses_ordinary_files` | The prices 3.5 and 12.50 expect a refusal | Right. The manual of 0.3.0 documents it, and the proof holds: a number merges the versions 12.5 and 12.50, and text sorts the prices wrongly |
| `tests/query/test_limits.py` | 1,500 small buffers instead of 24 large ones | As strict. The old query no longer ends an engine, and `test_one_query_exceeds_the_memory_ceiling` requires that of 24 large buffers. The new trigger is that file's open bug, so its fix will need another |
| `test_lost_page_blocks_membership_changes` | A timeout of 120 s instead of 15 s | As strict: 15 s only shortened an expected failure, and the other case had 120 s. The whole case took 6 s in one run, and it has more assertions |
| `tests/reuse/checker.py` | The reference gets `$n` for `?` beside `WINDOW` | As strict. The reference had DuckDB's wrong order. The service still gets `?`, and the comparison is unchanged |
| `test_innocent_statement_is_quarantined` | SIGABRT ends the engine | As strict, and still an expected failure. Its first trigger is fixed |
| `test_failed_allocation_arrives_as_a_value` | The mark covers only errors | Stricter: a wrong value now fails |
| `test_date_filter_drops_the_25th_hour` | Expects the optimizer on for the long day | As strict: the rows are still checked, and so is the plan |
| `test_date_filter_makes_a_join_a_cross_product`, `test_explicit_decimal_cast_is_refused`, `test_rounding_check_refuses_exact_results`, `test_one_query_exceeds_the_memory_ceiling`, `test_memory_of_one_statement_fails_others` | The expected failure has another case | Stricter. The old case, or one of its form, must pass, and each bug stays open |
| The readers' tests of planner faults | The expected failures use `reader.connection` | Stricter. Three kinds of reader must pass, and the bugs stay open |
| `test_update_to_an_equal_interval_is_lost` | The mark was removed, and a new test asserts two refusals | The old test is stricter. The refusals are [an open bug](bugs/interval-update-of-a-referenced-table-is-refused.md) |
| `test_pins_omit_autocommit_client` | Also reads `snapshot_clients` | As strict: the status page reads the same two lists |
| `tests/test_long_queries.py` | Looks in `spill/queries` | As strict: the second engines' files have moved there |
| `tests/test_endpoints.py` | Two more methods for readers | Right. One only counts, and the other needs the lease's secret |
| `tests/test_fuzz.py`, `tests/test_query_access.py` | A second group of cases; lists became constants | As strict. The old cases keep their seeds and statements |
| `binding/template.rs` | A fractional timestamp needs inference | As strict: the old value is asserted the other way, and the test concerns only a shortcut |
| `mount/src/aliases.rs`, `mount/src/memory.rs`, `decoded_size.rs`, the simulation's model engine | Follow a nonce's flag, a smaller allowance, a moved file and a new query | As strict |
| `test_exhausted_generator_empties_a_table` | An empty stream that had to succeed is now refused | Its loss is prevented, but a valid request fails. The original steps are the test of [an open bug](bugs/empty-stream-is-refused-after-a-failure.md) |
| `test_load_changes_parquet_values` | A named range index expects a refusal | Right: the file cannot show whether the range is stale, and 0.3.0 dropped the ids without a message |
| `test_load_guesses_numbers_and_separators` | `1.234` loads into an existing DOUBLE column | Right: 0.3.0 promises that. The refusal is still required for a new table |
| `tests/reuse/runner.py` | For the PostgreSQL port, the reference casts the bounds of coarse timestamps | As strict. The reference gets the exact bound, and the service gets the same text as before |
| `test_failing_vacuum_causes_failovers`, `test_json_array_after_arithmetic_compares_as_text` | The expected failure has another case | Stricter. The old case must pass, and each bug stays open |
| All others | Marks were removed, or cases and assertions added | Stricter |

Later changes were checked by two other models that wrote none of them:

| Test | Change | Verdict |
| --- | --- | --- |
| `test_compaction_continues_when_its_node_crashes_at_each_step` | The storage nodes share one trigger | The test was wrong: the next compacting node could crash too, leaving one of three. The time for that presumably went to the harness's `status` call, not to a write. As strict |
| `test_long_query_moves_to_a_bulk_engine_beside_another_token` | It waits for the gauge to be 1 | The test was wrong: the gauge is sampled periodically. As strict |
| The reuse checker's reference | It casts bounds of TIMESTAMP_S and TIMESTAMP_MS columns for PostgreSQL sessions | As strict |
| `test_a_point_that_may_group_digits_is_refused` | No refusal for an existing DOUBLE column | Weaker. The difference is now [an open bug](bugs/fractional-column-takes-grouped-digits.md) |
| The range index and the exhausted generator | Both expect a refusal | As strict, and stricter |

`test_failing_vacuum_causes_failovers` later got a third case as its expected failure, a column named `rowid`, and the nested case must pass. `test_deleted_documents_suspend_the_vacuum` waits 120 s instead of the 15 s that had shortened its expected failure.

The harness's `fill_disk` now repeats its allocation if the node has written since it read the free space. That race failed a test before any fault was injected.

The changes after c5710121 were checked by four models that wrote none of them:

| Test | Change | Verdict |
| --- | --- | --- |
| `test_query_that_is_rewritten_with_the_current_time_is_quarantined` (6777df5) | Five attempts, with and without fills | Restored, and stricter than the original |
| The tests of the default publication waits (8599cfa) | Each snapshot is checked by the servers' own times | **Still weaker than the original**, which asserted a speed. A first query of over 1 s excuses a cluster's first cold snapshot |
| `test_long_upsert_meets_the_rows_of_its_commit` | The concurrent update now waits | The old test was wrong: it required an update to pass the upsert's exclusive lock. The new one fails on the old code |
| `test_restored_database_waits_for_lost_page`, `test_open_file_is_read`, `test_deleted_documents_suspend_the_vacuum` | Timeouts of 60 or 120 s | As strict: the short ones only shortened expected failures |
| `test_new_snapshot_takes_the_spare_engine_and_a_dead_spare_is_replaced` | It accepts a process that has already exited | As strict |
| The harness's `connect_writer` | It waits until a restarted gateway has loaded the tokens | No assertion is lost |
| `test_load_guesses_numbers_and_separators` | A new table no longer refuses `1.234` | **Weaker**, on purpose: 0.3.0 loads such files. The difference is [an open bug](bugs/fractional-column-takes-grouped-digits.md) |
| `tests/test_ingest_equivalence.py` | The reference casts zoned nanoseconds in the session's zone | As strict but for two pairs of types, where it hid [a double rounding](bugs/nanoseconds-are-rounded-twice.md). The reference now adds the offset to DuckDB's own rounding |
| `test_member_at_a_new_address_is_moved_or_refused` | New | Any failure of `node add` passed it. **Tightened**: the error must name the known address |

`test_missing_pages_are_counted` failed once and is unchanged: [the system was wrong](bugs/lost-mark-waits-for-a-repair-pass.md).

## Failures that remained in fixed entries

Besides the six above, each of these now has an open entry.

| Open bug | Test |
| --- | --- |
| [A pipe with a computed path loses rows](bugs/pipe-with-a-computed-path-loses-rows.md) | Fails as expected |
| [A JSON array after arithmetic matches no list](bugs/json-array-after-arithmetic-compares-as-text.md) | The same |
| [A keyed transaction with other sources is skipped](bugs/keyed-transaction-with-other-sources-is-skipped.md) | The same |
| [A restore of a damaged database forgets fences](bugs/restore-of-a-damaged-database-forgets-fences.md) | The same |
| [A stock client follows a reused address](bugs/stock-client-follows-a-reused-address.md) | The same |
| [An INTERVAL update checks other columns](bugs/interval-update-checks-other-columns.md) | The same |
| [A metadata outage forgets a dead mount](bugs/metadata-outage-forgets-dead-mount.md) | The same |
| [A connection to `snapshots/<id>` stays stale](bugs/reconnect-to-a-snapshot-id-stays-stale.md) | The same |
| [A type inference ignores the service's timeout](bugs/type-inference-ignores-the-services-timeout.md) | The same, not strict |
| [`node remove` waits after an early power loss](bugs/node-remove-waits-after-an-early-power-loss.md) | The same, not strict |
| [A new leader delays a publication](bugs/new-leader-delays-a-publication.md) | None; not reproduced |

One was not reproduced and has no entry: by [its fix](bugs/update-of-an-unrelated-parent-fails-inserts.md), an update of a table with a foreign key to itself, or some MERGE statements, can still fail a concurrent commit of child rows.

## The restored tests

Each verdict of [restored-tests](restored-tests.md) was compared with the original commit. Its runs were not repeated.

| Change | Verdict |
| --- | --- |
| 46e8116 | Restored. The generator draws as before, and the accepted refusal needs a union with `RETURNING` |
| 084c2eb | Restored: the function has its earlier text, and the default seed is 1 |
| 6777df5 | Partly restored at first: five attempts applied only without background fills. [The system was then changed](crashing-statements.md#in-the-query-service), and the original's five attempts apply with the default settings too |
| 8599cfa | Partly replaced at first: the new tests could not fail on a machine whose seals are slow. They [now use the servers' own times](restored-tests.md#what-is-still-weaker), and check every snapshot |
| e657d6f | Replaced. A starved engine now fails, with no assertion of a share |
| 23e6ac8 | Replaced. Weaker than the original only where a fault or a short timeout explains each failed stream |
| d38994d | Replaced. The new test accepts an error from each call, but no old state |
| Crashes and refusals in the differential test | Stricter. Existing seeds gain faults: a crash point beside a held transaction, which was skipped, now kills the gateway |
| Old snapshots in the history checker | Stricter |
| Seeds of the history checker | Unchanged since 85ab03af. The fault injector, the rounds' arguments and the list of tasks are the same, and no random draw was added or moved. The clients only record more |

## Tests that the fixes after 0.3.1 changed

A model that wrote none of these fixes compared each changed test with its form in release 0.3.1, and ran the restored ones.

| Test | Change | Verdict |
| --- | --- | --- |
| `test_proxy_repeats_http_write` | A case with `option forwardfor` was added, and both waits end when the write does | **Weaker than it looked**: that write is refused before the fault, and any other error passed too. It now requires the refusal's text and no change. A new case has a key, meets the fault, and must be stored once. The original stays an expected failure |
| `test_table_restore_refuses_expired_keys` | The key `job-1` became `random-1` | **Needlessly weaker**. The named key is restored, with `--max-expired-idempotency-keys=0` |
| `test_rerun_after_the_key_retention_writes_twice` | Repeats the write until it is no duplicate, without seals | As strict about the rows. `tests/test_repeated_writes.py` has the seals and failovers |
| `tests/test_outcomes.py` | Keeps no expired key | As strict: only the header `idempotency-key-age` can then cause the refusal, as before |
| `test_failed_rollback_script_keeps_its_settings` | Requires `not_applied` | Stricter |
| `test_http_row_of_strings_compares_as_text` | Eight conditions were dropped | **Needlessly weaker**. `tests/test_http_parameters.py` has them again: refused without a cast, and matching with it |
| `test_http_update_changes_kept_values`, `test_http_row_takes_the_types_of_one_list_item` | Deleted | **Needlessly weaker**: their passing cases had no replacement. Restored in that file |
| `test_http_assigned_comparison_compares_text`, `test_http_insert_select_changes_the_value`, and the other `test_http_*` and `test_json_*` files | Deleted, or given casts | As strict for the new rule: each form is refused without a cast |
| `tests/test_limited_tokens.py` | HTTP gets `(SELECT ?)` for `[?]` | As strict: the parameter has no type in either form, and Flight gets the original |
| `test_load_mistakes_headers_and_totals`, `test_load_guesses_numbers_and_separators` | Three expected failures now assert the present result | Not fixes: the manual now states both rules |
| `crates/engine/tests/engine/files.rs` | Expects `1.10` instead of `1.1` | Stricter: the values are those of the file. It had failed since that fix |

## Tests that the changes of the seal and the refresh path affected

| Test | Change | Verdict |
| --- | --- | --- |
| `the_first_seeds_keep_every_promise` | Sweeps 72 seeds, because the first 24 no longer start a fork's engine | Reviewed by another model. Stricter about violations, and slightly weaker about each counter being above zero. Those 72 seeds start 9 fork engines, and 11 on 0.3.1 |
| `test_query_that_is_rewritten_with_the_current_time_is_quarantined` | For a while it expected two crashes at the first attempt | Restored: a self-join's first request no longer fills |
| `test_stored_rows_equal_the_query` | Writes to another table while its statement runs | The same assertions. It failed when a seal fell directly before the statement: no later seal was due, so none moved the query. Not independently reviewed |
