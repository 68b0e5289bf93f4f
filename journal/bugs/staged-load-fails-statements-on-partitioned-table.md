# A staged load into a partitioned table makes other jobs' valid statements on that table fail as `invalid`

- Id: new
- Section: availability
- Rank: 3
- Status: fixed
- Found by: a model that tested the core
- Test: `tests/regressions/test_staged_load_fails_statements_on_partitioned_table.py`

## Symptom

No fault is needed. An `INSERT`, `UPDATE` or `MERGE` on a partitioned table fails with `INVALID_ARGUMENT`, at its prepare or its execution, so no client retries it (T5, W17, F2):

- `Catalog Error: events is not an table`
- `Catalog Error: Table with name events__pagelayer_partition_3 does not exist!`
- `Binder Error: Can only update base table`, or `Can only merge into base tables!`

A differential test of partitioned tables met it once in about 3,700 writes. With four clients that insert in a loop, 5 of 56 staged loads each failed a statement.
The test failed in 6 of 6 runs. Its control, with the default `--staging-threshold`, passed. Rolls and merges alone caused no such error.

## Cause

From the code. `Guard::approve` (crates/engine/src/guard/mod.rs) plans a statement outside a transaction with several queries, and each has its own snapshot.
`attach_partition` (crates/engine/src/writer/partition/layout.rs) drops the newest partition if it is empty, as it is after each roll.

- If that commits between the two reads of `list_tables` (crates/engine/src/writer/partition/registry.rs), the registry row looks stale, and the statement is planned on the view.
- If it commits between `find_statement` and the binding, the rewritten statement names the dropped partition.

`tables::find_table` has the same window, so an ingest can presumably fail with "table does not exist" (not seen).
No wrong result was seen: the transaction plans again when the catalog version has changed.

## Fix

Outside a transaction, the engine repeats a failed `Analyze`, or a `DescribeTable` that finds no table, up to 8 times if the catalog has changed during it.

The first form of the test did not seal between the loads, and passed in 6 of 9 runs: only its first load dropped a partition.

## Cost

An invalid statement is bound up to 9 times while the catalog keeps changing. Not measured.
