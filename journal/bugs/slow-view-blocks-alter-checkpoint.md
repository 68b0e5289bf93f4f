# An ALTER TABLE blocks the gateway while a slow view of its table is bound

- Id: new
- Section: availability
- Rank: 2
- Status: fixed
- Found by: a model that tested the fixes of large commits and of the replay rules
- Test: `tests/regressions/test_slow_view_blocks_alter_checkpoint.py`

## Symptom

A view reads a table and `range(jaro_similarity(...))` of two long strings. `DROP COLUMN` of that table took 8.6 s, and 10.6 s and 14.7 s with two other functions. On 0.3.0 it took less than 0.1 s.
With longer strings it had not ended after 39 s. Meanwhile `CREATE TABLE`, `INSERT` and `SELECT 1` on the gateway each timed out after 8 s, and no failover happened.

With 23 nested views that each read the previous one twice, the `ALTER` took 1.2 s, but the next `CREATE TABLE` took 9.6 s. That case has no test.

## Cause

A regression of [snapshot-lists-a-views-dropped-column](snapshot-lists-a-views-dropped-column.md). From the code: the checkpoint runs `bind_query` in `crates/engine/src/guard/views.rs` on its own thread.
`BIND_TIMEOUT` only sends an interrupt, which DuckDB does not check inside one scalar function call. The next DDL statement binds the views that the checkpoint has left, without a deadline for their sum.

## Fix

The engine no longer binds, on its own, a view that reaches a function which makes a large value of small constants (`GENERATING_FUNCTIONS`, such as `repeat` and `range`). That also covers the binding after a recovery.
Skipping only table functions, as first suggested, would miss the other constants that DuckDB's binder evaluates, such as a `LIMIT`. The views of altered tables share one deadline, and the remaining ones are not queued.

A binding on a detached thread was considered and rejected: its open transaction would block later checkpoints. A view that builds a large constant in another way, as with nested `replace` calls, can still be slow.

## Cost

A skipped view keeps its listed columns until a query binds it and a write follows. Speed: not measured.
