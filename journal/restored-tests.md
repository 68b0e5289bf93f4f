# Tests that had become less strict

A review of 0.3.0 listed tests that had been loosened after a failure, or that tolerated whole kinds of errors. A model that had written none of them restored each, or replaced it.
Another model [has checked these verdicts](changed-tests.md#the-restored-tests). All runs were on 32 cores with a load average of 50 to 150.

| Change | What passed that should not | Verdict | Test now |
| --- | --- | --- | --- |
| 46e8116 | No generated INSERT had both a union and `RETURNING` | Restored. The gateway's documented refusal is accepted only for such a statement, and must have no effect | `tests/clients/test_jobs.py`, which also has a job of only such statements |
| 084c2eb | Any of three seeds could find a planted bug | Restored to seed 1, which found all six bugs of the history checker, in one run each | `scripts/plant-bugs` |
| 6777df5 | A rewritten query could crash 6 engines instead of 4 | Restored, with and without background fills, after [a change of the quarantine](crashing-statements.md#in-the-query-service) | `tests/test_crashing_statements.py` |
| 8599cfa | The default waits of a publication were not tested | Replaced, because the original asserted a speed. With the defaults, a snapshot may be cold only if a server's own metric shows that it waited for its whole time. The forms with 10 s still require every snapshot to be warm | `test_default_publication_waits_for_the_warm_up`, `test_default_publication_waits_for_the_prefetch` |
| e657d6f | A starved bulk engine | Replaced, because the original asserted a CPU share. The engine must open its snapshot and use 0.5 s of CPU time within 120 s | `tests/query/test_overload.py` |
| 23e6ac8 | A repeated stream hid that every drawn one had failed | Replaced. If no drawn stream of a protocol is complete, each failure needs a short timeout, or a server's fault up to 20 s earlier | `check_streams` |
| d38994d | A woken gateway's answers before it notices the fence | A new test forces that window: reads, catalog calls and a rolled-back ingest wait in the paused gateway's sockets. The old test keeps its wait, which is its setup | `test_woken_gateway_answers_nothing_from_its_old_state`; for writes, `tests/regressions/test_replaced_gateway_acknowledges_a_duplicate.py` |
| Engine crashes in the differential test | An outage, if embedded DuckDB had an internal error too | Removed: every outage is a difference | `tests/differential/executor.py` |
| Refusals in the differential test | Any conflict beside a held transaction, any message about partitions, any error of a partition step | Only "this change needs a checkpoint", and a list of documented refusals | The same |
| Crashes in the differential test | None was injected in a transaction, or beside a held one | Added as `--transaction-crashes`, with its own random generator, so existing seeds gain only the crashes that a held transaction had suppressed | `tests/test_differential.py` |
| Old snapshots in the history checker | Any error of a panel's query | Only "is no longer retained", and status 400 for a snapshot from before the tables. Other errors need a fault, as on `latest` | `tests/history/shared_work.py` |

## Failures on the way

None showed a new bug of the product.

- **6777df5 failed with fills:** five attempts crashed five engines. The log showed a background fill as a second suspect at the second and the fourth crash. Such a crash is inconclusive on purpose,
  since blaming the client would refuse an innocent query. Without fills, three engines crashed. The second crash need not have been inconclusive, since blaming a rewrite refuses no client.
- **Seeds 6 and 8 of the differential test** met two documented refusals that the first list lacked: a trigger that writes a partitioned table, and partitioning a table that another table's trigger uses.
  The latter has DuckDB's own message, so it is accepted only if a trigger of the reference names the table.
- **The maintenance round** failed with 19 errors for missing tables, on snapshots from before their creation. Those answers were right.

## What is still weaker

- The two tests of the default waits do not require that a warm-up or a prefetch ends within the wait, which is a speed. They also accept a cold snapshot after a seal of 12 s or a query of 1 s, which are documented limits.
  Their first form compared the whole seal's time and stopped at the first late snapshot, so it could not fail on a slow machine. Now a late snapshot is followed by a new cluster.
  With a wait of 0 s the service's test failed, but the mount's passed, because its prefetch was faster than the test. So a third test pauses the mount.
- The differential test does not check that a conflict with the held transaction was necessary, or that a refused table is partitioned.
- On a temporary table, the package runs an INSERT in its own DuckDB. If a union's later branch reads that table, both sides can repeat rows. No seed of `make test` has such a statement.

## Runs

| Command | Result |
| --- | --- |
| `python -m tests.differential --seed 5 --programs 6 --transaction-crashes 0.5` | No difference in 1,201 statements, with 4 crashed commits and 8 crashes beside a held transaction |
| Jobs of only unions with `RETURNING`, seeds 1 to 8 | No difference in 282 statements, 5 of which got the gateway's refusal |
| The history checker: both rounds of `make test`, and `--seed 2` with their load | No violation |
